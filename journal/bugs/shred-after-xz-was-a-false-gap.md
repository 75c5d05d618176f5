# A log that was shredded right after its compression with xz was a false gap

- **Found by:** A model tester of the loader.
- **How it showed:** All lines were stored, and the load was listed as a gap.
- **Cause:** No readable file showed whether the log had unread lines.
- **Fix:** The load is finished if the newest unreadable archive has the modification time of the last read, and its xz index records the load's length. As with gzip, lines that are written after the compression are in no file, and no gap.
- **Test:** `TestLogThatIsShreddedAfterItsCompressionWithXzIsNoGap`
- **Limit:** Other formats stay a gap, and so does xz while no follower runs. bzip2 records no length, and decoding it was not tried (`TestLogThatIsShreddedAfterItsCompressionWithBzip2IsNoGap`, an expected failure).
