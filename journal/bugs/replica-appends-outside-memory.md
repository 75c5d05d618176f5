# A replica held incoming appends outside --memory

- **Found by:** a model tester of the storage.
- **Symptom:** Six concurrent batches of 60 MiB took a replica with `--memory 256MiB` to over 600 MiB.
- **Cause:** Nothing reserved an append, and the frame, the decoded message and the log's buffer were three copies of it. A start also read the records of several logs at once.
- **Fix:** The transport reserves an append before it reads it, in a new class, and nothing copies it. A writer sends it again while the replica is full, and then tries another replica. A start reserves each log that it scans.
- **Tests:** `TestABatchThatNoReplicaHasMemoryForIsRefused`, `TestABatchMovesToAReplicaThatHasMemoryForIt`, `TestAnAppendWaitsForTheMemoryOfItsReplica`, `TestARequestWithoutMemoryIsSkipped`.
- **Not chosen:** The ingest class. Two writers that are each other's replica would hold the memory that they wait for.
- **Cost:** A batch above 17.5% of the budget of every possible replica gets 413. A refused append crosses the network again.
