# The next file continued a load that had only a banner

- **Found by:** a model tester of the loader.
- **Symptom:** A file that was filled and moved to another directory while the follower was stopped was lost without a gap.
- **Cause:** The banner alone became a load, which every file of the log extends.
- **Fix:** A file of comments is no load, so the follower's mark stays. Still open for a banner of quarantined lines, whose rejects need a load: `TestLogThatHadOnlyStartupLinesIsStoredOrAGap` expects that failure.
- **Test:** `TestLogThatHadOnlyCommentsIsStoredOrAGap`
