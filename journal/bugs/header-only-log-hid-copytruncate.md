# A log with only its header or banner hid a copytruncate to a distant directory

- **Found by:** a model tester of the loader.
- **Symptom:** The copied rows were neither stored nor a gap after a restart.
- **Cause:** Any content of the marked file counted as its identity.
- **Fix:** A header or a banner alone counts as an empty log does.
- **Test:** `TestDistantCopyOfALogThatHadOnlyItsHeaderIsAGap`, `TestDistantCopyOfALogThatHadOnlyItsBannerIsAGap`
- **Cost:** Like an empty log, such a log is also a gap if it only grew while no follower ran, and has no rotated file (`TestLogThatHadOnlyItsBannerAndHasGrownIsNoGap`, an expected failure).
- **Decision:** The rule for a banner was first rejected, because it lists a gap in `TestLogThatHadOnlyStartupLinesIsStoredOrAGap`, where the log has only grown. Nothing tells the two cases apart, and a false gap is better than a silent loss.
- **Failed attempt:** A banner or a header identified the live file again if that still had the marked inode. The false gap was gone, and both tests above lost their rows without a gap.
- **Why no fix exists:** Append rows B to the banner; or append rows A, copy the log to a distant directory, truncate it, and write the banner and B. Both leave the same catalog, directory, inode, birth time and content, and only the second has lost A.
