# Rotated files with one banner were not found, and then refused

- **Found by:** a model tester of the loader.
- **Symptom:** A restart listed a gap, and loading the second rotated file failed.
- **Cause:** The search ended at the live file's equal fingerprint, and an equal comment counted as an equal first record.
- **Fix:** Both compare a checkpoint after the banner. The cost is up to 64 KiB of memory beyond the banner for each such file.
- **Test:** `TestFilesWithOneBannerAreFoundAndLoaded`
