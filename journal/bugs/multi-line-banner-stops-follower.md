# Startup lines stopped a follower

- **Found by:** a model tester of the loader.
- **Symptom:** Under quarantine, a log was skipped as a copy of the previous, short file.
- **Cause:** The sample included the bad records that begin every file.
- **Fix:** The sample omits the records before the first row.
- **Test:** `TestFollowerLoadsFilesWithTheSameStartupLines`
