# A file that was left out stopped the follower after it had expired

- **Found by:** a model tester of the loader.
- **Symptom:** The follower exited when the file was compressed.
- **Cause:** A file's identity depends on which records are valid, and that depended on the retention cutoff.
- **Fix:** The head is parsed without the cutoff.
- **Test:** `TestFollowerOmitsTheArchiveOfHistoryThatHasExpired`
