# A clean election on a compacted topic listed a gap

- **Found by:** a model tester. No release has the bug.
- **How it showed:** After compaction had removed all messages of the last consumed epoch, a new replica became the leader, and the consumer reported a truncation.
- **Cause:** A replica derives its epochs from the batches that it copies, and an absent epoch counted as another branch.
- **Fix:** The log continues the position if it has no entry between the last shared one and the position. An unclean election whose other branch is compacted as fully looks the same, and skips or repeats nothing that the log has.
- **Test:** `TestEpochThatCompactionHasEmptiedIsNoGap`.
- **Cost:** One fetch when a log seems to have diverged.
