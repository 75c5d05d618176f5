# A log that rsync mirrored got a false gap

- **Found by:** a model tester of the loader.
- **Symptom:** Each replaced inode was listed as a gap a minute later, although every line was stored.
- **Cause:** Any file that had been live and was shorter than its load counted as one that had lost its end.
- **Fix:** A file does not count if it is unchanged since the follower verified it against its load.
- **Test:** `TestLogThatIsReplacedByLongerCopiesHasNoGap`, `TestLogThatLosesItsEndUnderARunningFollowerIsAGap`
