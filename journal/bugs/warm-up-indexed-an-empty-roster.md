# A warm-up ended a coordinator that was replacing its damaged catalog

- **Found by:** a model reviewer, and shown on processes by a model tester.
- **How it showed:** `panic: every worker has been tried as the driver` during a state copy.
- **Cause:** `Machine.Restore` published the roster of the empty state. Warm-ups, outage diagnoses and driver monitors all index the roster by workers that they have seen earlier.
- **Fix:** The published roster never goes back to an earlier revision, which covers every such reader. Warm-ups restart after a panic, and skip a cluster without workers.
- **Test:** `TestRosterKeepsItsWorkersWhileARestoredStateCatchesUp`.
- **Cost:** One comparison per command while a restored state catches up.
