# A paused follower skipped files with the same banner

- **Found by:** a model tester of the loader.
- **Symptom:** A file that was rotated unseen was neither stored nor listed if an old file had its banner.
- **Cause:** History was keyed by the first line.
- **Fix:** It is keyed by the prefix up to the second valid record. So is the search for a readable copy of a corrupt archive.
- **Test:** `TestUnseenFileWithTheBannerOfAnOldFileIsLoaded` in `internal/ingest/loader`.
