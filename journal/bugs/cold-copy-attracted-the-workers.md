# A cold copy attracted the workers of its original

- **Found by:** a model tester of the first fix for moved coordinators.
- **How it showed:** After `set-addresses` or `recover` on the copy, the original's workers committed to it at their next change of leader. No release had this bug.
- **Cause:** A worker accepted any confirmed list of its cluster ID, and one inherited entry confirmed a whole list.
- **Fix:** A worker [accepts a list](../address-epochs.md#workers) only from a catalog that has registered its running process. A confirmation needs every entry.
- **Test:** `TestRandomCopiesAndPreviousCoordinatorsGetNoCommitOfAWorker`.
- **Cost:** A worker that was down while all its coordinators moved needs the new `--join`.
