# Retracting a batch left its rejects

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** They stayed visible, although the list of routes says that they are removed.
- **Cause:** Nothing linked a batch to its rejects.
- **Fix:** [The commit that reveals them](record-stored-with-its-reject.md) stores that link.
- **Test:** `TestRetractionIncludesTheRejectsOfTheRequest`.
- **Cost:** One catalog record per batch with rejects, as long as its extent exists.
- **Still open:** The batches of earlier releases have no link (`TestRetractionOfALegacyBatchIncludesItsRejects`), and none can be derived. The identity of their rejects is a hash of the body, which is not stored. The rows name only the shard, so two concurrent requests with as many records and rejects leave the same rows whichever rejects are whose.
