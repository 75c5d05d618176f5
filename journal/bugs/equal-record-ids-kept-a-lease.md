# Equal record IDs at two workers blocked their shard for a second

- **Found by:** a model tester of the loader.
- **How it showed:** 40 bodies with `dedup=record`, each sent to two workers at once, took 39 s instead of 0.5 s.
- **Cause:** The loser took the shard's lease to catch up, found its IDs stored, and returned without a commit. Only a commit or the timer released the lease.
- **Fix:** A writer releases the lease whenever it sends no commit, or its commit fails.
- **Test:** `TestEqualRecordIDsAtTwoWorkersDoNotBlockTheShard`.
- **Cost:** One call to the leader for each lost race. The loser still abandons its extent, because its copies hold the uncommitted batch.
