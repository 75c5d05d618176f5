# The next file continued a load that had only a banner

- **Found by:** a model tester of the loader.
- **Symptom:** A file that was filled and moved to another directory while the follower was stopped was lost without a gap.
- **Cause:** The banner alone became a load, which every file of the log extends.
- **Fix:** A file of comments is no load, so the follower's mark stays. Quarantined lines need a load, which stores the inode and birth time of its file; a restart that does not find that file under a usual name lists a gap, also if it was only compressed. A copytruncate to a distant directory, after which the writer repeats its banner, leaves the same file as no rotation.
- **Test:** `TestLogThatHadOnlyCommentsIsStoredOrAGap`, `TestLogThatHadOnlyStartupLinesIsStoredOrAGap`
