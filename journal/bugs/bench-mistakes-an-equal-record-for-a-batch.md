# `bench` took an equal record of another shard for a batch

- **Found by:** A model tester, with `--workload cdn --workers 8 --shards 1000 --records 2000 --seed 90421 --ingest-rate 1000 --concurrency 40`.
- **Symptom:** "The snapshot has N records, but its batches have N + 12", although the answer was right.
- **Cause:** A batch counted as included if the snapshot had the time, key and size of one of its records. Two shards can generate the same three.
- **Fix:** Each marker lists every sent row that equals it, and the replay compares counts. [The options](../benchmark-reference.md#one-record-does-not-identify-a-batch).
- **Tests:** `TestResolveSnapshotIsExactIfShardsHaveEqualRecords`, `TestResolveSnapshotRefusesDamagedBatchesIfShardsHaveEqualRecords`.
- **Cost:** After a set with ingest, the written rows are generated twice more.
