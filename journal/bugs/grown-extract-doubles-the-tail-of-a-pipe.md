# A growing copy stored the tail of a pipe again

- **Found by:** A model tester, from cases that the author of the rules for [extracts](../pipe-tail.md) had named.
- **How it showed:** A restore lost the load of a followed pipe of 22,000 lines, which stored its last 17,892 again and listed a gap. A copy of the first 500 lines was loaded, and grew to all lines. The table then had 39,892 rows, with exit code 0 and no further gap, in two cases:
  - The copy was loaded or followed under another host name, without `--source`. Release 0.4.0 refuses it.
  - Its follower started after the restore, but before the pipe had committed its skipped range. Release 0.4.0 also stores duplicates in that order.
- **Cause:** From reading the code: `checkExtractBounds` and `listSkippingLoads` see only the loads of the file's own source, and only when the file is identified. The short copy shares no record with the pipe's load, so it gets its own load and then continues it.
- **Fix:** Under another host name, a file that agrees with the checkpoints of a load and reaches its skipped text counts as a copy, without a comparison of rows, which the load lacks. It is refused at once, and the message names the `--source`. Another shard was already refused, by its first two records.
  For the second case, each pass over a backlog file searches for the source's pipes, instead of relying on the search at its identification.
- **Test:** `TestCopyOfSkippedTextIsRefusedUnderAnotherHostNameOrShard`. The second case has `TestFollowerThatStartsBeforeAPipeSkipsTextStopsBeforeItsStoredText`.
- **Cost:** One more catalog query in each pass over the file of a follower's first start, until that is rotated. It [returns only such pipes](follower-listed-every-pipe-load-in-each-poll.md).
- **Open:** An independent log that later shares one line with such a pipe gets a gap: a tester's stored 100 of 301 lines, and release 0.4.0 all. No fix was attempted, because a copy from the middle of the pipe leaves the same file. `TestLogThatSharesOneLineWithAPipeThatHasSkippedTextIsNoGap` expects that failure.
