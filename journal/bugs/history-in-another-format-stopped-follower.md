# An old rotated file in another format stopped the follower

- **Found by:** a model tester of the loader.
- **Symptom:** Every start failed until the file was deleted.
- **Cause:** Its parse error preceded the decision to leave it out.
- **Fix:** Such a file and its archive are named and left out. A later one is still an error.
- **Test:** `TestHistoryInAnotherFormatIsOmitted`, `TestUnseenRotatedFileInAnotherFormatStopsTheFollower`
