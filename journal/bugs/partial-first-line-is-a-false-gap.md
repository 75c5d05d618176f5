# A log that had only a partial first line is a false gap after a restart

- **Found by:** a model.
- **How it showed:** A follower stopped while its log had only part of its first line. The line was then completed. The restarted follower stored it, and listed a gap. An empty log gives the same gap; a follower that keeps running lists none.
- **Cause:** The follower's mark has no record that identifies the file, so growth looks like a copytruncate to a distant directory.
- **Fix:** None was attempted for a partial line. [The attempt for a header or a banner](header-only-log-hid-copytruncate.md) trusted the inode, and lost records without a gap.
- **Test:** `TestLogThatHadOnlyAPartialFirstLineAndHasGrownIsNoGap` expects the failure.
- **Cost:** None.
