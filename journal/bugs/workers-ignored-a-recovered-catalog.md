# Workers ignored a recovered catalog whose IDs had gone back

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A recovery lost a restore, which had moved the IDs ahead of the clock. Running workers then applied no assignment, so nothing was repaired.
- **Cause:** The generation's first ID came from the clock alone, and a worker discards a list below the revision that it has applied. A worker that had registered after the jump never registered again.
- **Fix:** A generation starts 2^42 ahead of the clock, and with a new epoch. A worker of an earlier generation registers again with the highest ID that it has seen, and the catalog jumps above that.
- **Test:** `TestWorkersFollowACatalogThatHasLostAJumpOfItsIDs`.
