# A log with only its header hid a copytruncate to a distant directory

- **Found by:** a model tester of the loader.
- **Symptom:** The copied rows were neither stored nor a gap after a restart.
- **Cause:** Any content of the marked file counted as its identity.
- **Fix:** A header alone counts as an empty log does.
- **Test:** `TestDistantCopyOfALogThatHadOnlyItsHeaderIsAGap`
- **Cost:** Like an empty log, such a log is also a gap if it only grew while no follower ran, and has no rotated file.
- **Failed attempt:** The same rule for a banner listed false gaps in `TestLogThatHadOnlyStartupLinesIsStoredOrAGap` and in seed 309 of the rotation model, where the log has only grown. Nothing tells the two cases apart, so a constant banner stays a known issue: `TestDistantCopyOfALogThatHadOnlyItsBannerIsAGap`.
