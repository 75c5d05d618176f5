# Partly open: a growing copy can store the tail of a pipe again

- **Found by:** A model tester, from cases that the author of the rules for [extracts](../pipe-tail.md) had named.
- **How it showed:** A restore lost the load of a followed pipe of 22,000 lines, which stored its last 17,892 again and listed a gap. A copy of the first 500 lines was loaded, and grew to all lines. The table then had 39,892 rows, with exit code 0 and no further gap, in two cases:
  - The copy was loaded or followed under another host name, without `--source`. Release 0.4.0 refuses it.
  - Its follower started after the restore, but before the pipe had committed its skipped range. Release 0.4.0 also stores duplicates in that order.
- **Cause:** From reading the code: `checkExtractBounds` and `listSkippingLoads` see only the loads of the file's own source, and only when the file is identified. The short copy shares no record with the pipe's load, so it gets its own load and then continues it.
- **Fix:** Under another host name, a file that agrees with the checkpoints of a load and reaches its skipped text counts as a copy, without a comparison of rows, which the load lacks. It is refused at once, and the message names the `--source`. Another shard was already refused, by its first two records.
  The second case is open, and no fix was attempted. One to try is a search for the source's pipes in each pass over a backlog file, which costs a catalog query per pass.
- **Test:** `TestCopyOfSkippedTextIsRefusedUnderAnotherHostNameOrShard`. `TestFollowerThatStartsBeforeAPipeSkipsTextStopsBeforeItsStoredText` expects the second failure.
