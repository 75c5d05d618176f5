# A resumed replacement revealed its rejects in a dropped table

- **Found by:** a model tester of the request histories.
- **How it showed:** `ingest --replace` was killed, `t_rejects` was dropped, and the rerun succeeded with 160 of 200 rejects.
- **Cause:** A commit checked only the table of its own rejects, and not that of the earlier ones that it reveals.
- **Fix:** The replacement gets a 409 until that table is restored or the load retracted. An early range whose rejects are dropped is discarded, so its loader sends it again.
- **Test:** `TestReplacementDoesNotFinishAfterItsRejectsAreDropped`, `TestEarlyRangeIsDiscardedAfterItsRejectsAreDropped`.
- **Cost:** None.
