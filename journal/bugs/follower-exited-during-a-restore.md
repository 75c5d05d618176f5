# A writing follower exited during a restore

- **Found by:** a model tester of the loader.
- **Symptom:** It exited with the restore's 404 or 409.
- **Cause:** Only the idle follower's check tolerated those errors.
- **Fix:** After its first poll a follower reports them once and repeats the poll.
- **Test:** `TestWritingFollowerOutlastsARestore` in `internal/ingest/loader`.
