# Open: a version of a mirrored log can get a false gap

- **Found by:** A model tester of the loader.
- **Symptom:** A log that is replaced by longer copies gets a gap although every line is stored once: if another loader has advanced the load past a version before its first poll, or if the first version is kept as `access.log.1` and the follower restarts. Release 0.2.0 listed no gap.
- **Cause:** That version had the followed name, ends between two checkpoints, and was not verified by this follower. A log that has [lost its end](lines-after-lost-log-tail.md) has the same properties.
- **Fix:** None attempted. Relaxing `mayHaveLostTail` would make that loss silent again. A safe fix compares the version byte by byte with a longer, verified file of the same load.
- **Test:** `TestMirrorThatIsBehindItsLoadIsNoGap`, `TestBackupOfAMirrorIsNoGapAfterARestart`
