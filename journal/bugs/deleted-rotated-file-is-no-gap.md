# Open: a file that comes and goes while no follower runs can be lost without a gap

- **Found by:** a model tester of the loader.
- **Symptom:** The follower stored the files before and after a deleted one.
- **Cause:** Nothing links a file to its predecessor.
- **Fix:** A missing number between two rotated files is a gap. Other names, and a missing newest file, leave the same directory as a period without requests, so no reader can tell. `TestSingleDatedRotationWhileNoFollowerRunsIsNoGap` has the files and the catalog of the expected failure, and needs the opposite result.
- **Test:** `TestMissingNumberAmongRotatedFilesIsAGap`, `TestDatedFileThatIsDeletedWhileNoFollowerRunsIsAGap`
