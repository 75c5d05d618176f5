# A version of a mirrored log got a false gap

- **Found by:** A model tester of the loader.
- **Symptom:** A log that is replaced by longer copies got a gap although every line was stored once: if another loader had advanced the load past a version before its first poll, or if the first version was kept as `access.log.1` and the follower restarted. Release 0.2.0 listed no gap.
- **Cause:** That version had the followed name, ends between two checkpoints, and was not verified by this follower. A log that has [lost its end](lines-after-lost-log-tail.md) has the same properties.
- **Fix:** The follower continues the version's hash with the bytes of a longer open file, up to the load's next checkpoint. An equal hash proves that the version is a prefix of the load, so the longer file need not be trusted.
- **Test:** `TestMirrorThatIsBehindItsLoadIsNoGap`, `TestBackupOfAMirrorIsNoGapAfterARestart`, `TestMirrorThatIsRotatedSoonIsAGapOnlyIfAVersionHasOtherLines`
- **Cost:** A read of the longer file up to that checkpoint, from its start if it is compressed.
- **Limit:** If no open file reaches that checkpoint, the version cannot be told from a log that has lost its end, and is a gap.
