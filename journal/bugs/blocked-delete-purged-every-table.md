# A full disk ended the undo period of every table while deletes were blocked

- **Found by:** a model tester of the operator's tools.
- **Symptom:** With one coordinator down, a second dropped table was purged although the first would free enough, and no space was freed.
- **Cause:** The leader purged another table every 10 s, without regard to extents that were purged and not deleted yet.
- **Fix:** A worker that holds such extents causes no further purge.
- **Test:** `TestEarlyPurgeWaitsForTheDeletesOfThePreviousOne`.
