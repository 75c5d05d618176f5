# A follower of a pattern listed false gaps

- **Found by:** a model tester of the loader.
- **Symptom:** With `--follow access.log*`, a restart after a rotation listed a gap for `access.log.2.gz`, although every line was stored.
- **Cause:** Each argument was followed as a log of its own, whose file then seemed to be gone.
- **Fix:** An argument with a usual rotated name of another is left to that log's follower, which loads it however old it is. One that has rotated files of its own is still a log. A one-time load of those files would have stored a retracted one again.
- **Test:** `TestRotatedPathsAreSplitFromTheirLogs` and `TestFollowerOfAPatternLoadsTheRotatedFilesWithoutAGap` in `internal/ingest/loader`.
- **Regression:** A model tester found that `access.log.80`, the log of a port, lost its follower, and with `olddir` lines without a gap. An uncompressed numbered argument is a log again, unless an archive has the next number (`TestLogThatIsNamedAfterAPortIsFollowed`). A pattern over uncompressed numbered files can thus list false gaps (`TestUncompressedNumberedFilesAreSplitFromTheirLog`).
