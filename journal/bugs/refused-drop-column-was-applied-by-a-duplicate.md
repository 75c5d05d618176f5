# A late duplicate applied a refused DROP COLUMN

- **Found by:** a model tester.
- **How it showed:** `DROP COLUMN` got 404 before its table existed. Its duplicate later got 200, and dropped a column of acknowledged records. `CREATE VIEW` did the same, and the new test showed it for `POST /v1/upgrade/confirm-names` with a missing pin.
- **Cause:** Each statement had to record the refusals that preceded its command, and these did not.
- **Fix:** All statements pass `executeChange`, which records any final error. The upgrade choice and the restore record theirs through the same function.
- **Test:** `TestEveryRequestHasOneOutcome`, with the events `drop table`, `add generated column` and `unpin`.
- **Cost:** A refused statement takes one more catalog command: 8 ms instead of 2 to 4 on a loaded machine.
