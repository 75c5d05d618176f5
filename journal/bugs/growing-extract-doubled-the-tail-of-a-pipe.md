# A growing extract doubled the tail of a pipe

- **Found by:** a model tester, in the unreleased code that bounds a pipe's temporary file.
- **How it showed:** After a restore, a pipe had skipped its first 16 MB. A follower started on a copy with 500 lines, which grew to 22,000. The table had 39,892 rows, and the follower listed nothing.
- **Cause:** The short file shared no record with the pipe's load, so it got its own, and a followed log is then exempt from the comparison with a pipe. An object that ended within the pipe's stored text was not recognized as a copy either, because the load lacked some of its rows.
- **Fix:** An input that agrees with the load is refused once it exceeds the skipped beginning, even if it has its own load. Later passes over a follower's backlog file are compared with loads that have skipped text. An object with the first row of such a load is refused if it may have both kinds of text. The first attempt covered only the follower, so `--replace` then continued the file's own load and doubled the tail; it is refused too. See [the tail of a pipe](../pipe-tail.md).
- **Test:** `TestExtractOfSkippedTextIsRefusedOnceItExceedsTheRange`, `TestFollowerOfSkippedTextStopsBeforeTheStoredTextOfThePipe`
- **Cost:** One catalog query for each pass over a followed log's backlog file. If its source has a pipe with skipped text, each pass scans its new lines once more, and a health check that it shares with that pipe can be a gap.
