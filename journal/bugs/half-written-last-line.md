# `ingest` stored a half-written last line

- **Found by:** the journal and the documents.
- **How it showed:** A size of 100150 was stored as 100 while a buffered writer had the file open.
- **Cause:** A file counted as finished after 0.5 idle seconds.
- **Fix:** The line is left, and the load listed as incomplete, while a process has the file open for writing. A read lease decides that exactly for the file's owner. Other users search `/proc`, which proves only presence, and otherwise wait for an idle minute.
- **Test:** `TestLineOfAnOpenWriterIsLeftAndListed`, `TestLineOfAnUnknownWriterCountsOnlyAfterAnIdleMinute`.
- **Cost:** Up to a minute for a fresh file without a final newline that is another user's or on a network file system. There, a writer that pauses within a line for longer cannot be told from a finished file.
