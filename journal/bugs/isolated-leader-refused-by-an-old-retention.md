# A deposed leader could refuse a batch by an old retention

- **Found by:** A model tester of the core under faults, by reading.
- **How it showed:** Only on the simulated network: a leader that was cut off from the others answered the check of a batch with its own cutoff, which gives 410 although the retention may have been raised.
- **Cause:** Every other final result of the check waited for a barrier, but a cutoff did not.
- **Fix:** So does a cutoff that refuses a record of the group.
- **Test:** `TestIsolatedLeaderRefusesNoBatchByItsRetention`.
- **Cost:** One replication round for a group with an expired record.
