# A file was lost if `olddir` was introduced while the follower was down

- **Found by:** a model tester of the loader.
- **Symptom:** The file in the new directory was neither stored nor a gap.
- **Cause:** The search took later files only from the scheme of the last known one.
- **Fix:** A later file with the followed name and a number or date is a gap if its subdirectory has no log of that name.
- **Test:** `TestFileInADirectoryThatRotationHasBegunToUseIsAGap`
