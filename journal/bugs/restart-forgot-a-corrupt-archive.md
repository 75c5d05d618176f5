# A restart forgot a corrupt archive

- **Found by:** a model tester of the loader.
- **Symptom:** A follower that was restarted within a minute of finding a truncated archive listed no gap.
- **Cause:** The gap waits until the archive is known to be finished, but the previous load was closed at once, so the restart took the archive for history.
- **Fix:** The previous load and the mark stay until the gap is listed.
- **Test:** `TestCorruptArchiveIsAGapAfterAnEarlyRestart` in `internal/ingest/loader`.
