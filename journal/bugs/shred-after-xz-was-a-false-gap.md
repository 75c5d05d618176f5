# A log that was shredded right after its compression with xz was a false gap

- **Found by:** A model tester of the loader.
- **How it showed:** All lines were stored, and the load was listed as a gap.
- **Cause:** No readable file showed whether the log had unread lines.
- **Fix:** The load is finished if the newest unreadable archive has the modification time of the last read, and its xz index records the load's length. As with gzip, lines that are written after the compression are in no file, and no gap.
- **Other formats:** bzip2 and lz4 archives are decoded to measure them, once for each version of the file.
- **Test:** `TestLogThatIsShreddedAfterItsCompressionWithXzIsNoGap`, `TestLogThatIsShreddedAfterItsCompressionWithBzip2IsNoGap`, `TestLogThatIsShreddedAfterItsCompressionWithLz4IsNoGap`, `TestLogThatIsShreddedBesideATruncatedArchiveIsAGap`. The first test for bzip2 had an archive of four bytes, which proves nothing about unread lines. The last test requires a gap for it.
- **Cost:** The follower stores no line while it decodes the archive. bzip2 took 7.5 s for a log of 121 MB.
- **Failed attempt:** The modification time alone would cover every format, but hid an unread line in the first three tests. logrotate gives the archive the time that the log had before the rotation, so the lines that are written until the writer reopens its log do not change it.
- **Limit:** Other formats stay a gap (`TestLogThatIsShreddedAfterItsCompressionWithLzmaIsNoGap`, an expected failure), and so do these three while no follower runs.
