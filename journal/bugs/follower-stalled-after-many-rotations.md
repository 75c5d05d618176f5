# A follower stalled after catching up on many files

- **Found by:** a model tester of the loader.
- **Symptom:** After 150 rotations, new lines waited for up to 57 s.
- **Cause:** The search for each open load read the head of every file again.
- **Fix:** A poll reads each version of a file once.
- **Test:** `TestFollowerReadsEachOfManyRotatedFilesAFewTimes`
