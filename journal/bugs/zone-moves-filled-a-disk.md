# Zone moves filled a disk, and the leader purged dropped tables

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A small worker joined in a second zone. Moves filled its disk to 97%, and `undrop` failed.
- **Cause:** [The zone planner](copies-stayed-in-one-zone.md) ignored free space until a fetch failed.
- **Fix:** A move leaves a fifth of the target's disk free. It counts queued fetches, and allows for the age of the last heartbeat.
- **Test:** `TestZoneMoveWaitsForAmpleDiskSpace`.
- **Cost:** Extents stay in one zone while the others lack space. Raw bytes overestimate a segment, so moves stop early.
