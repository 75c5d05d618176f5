# Another shard's batch was a duplicate of a purged one

- **Found by:** a model tester of the catalog.
- **How it showed:** With `dedup=content`, records without a time got `"duplicate": true` in a second shard and were not stored.
- **Cause:** The first batch's shard was read from its extent, which had been deleted.
- **Fix:** The identity record has a hash of the shard. Records of earlier releases lack it, and keep the old behavior for their 7 days.
- **Test:** `TestContentKeepsItsShardAfterItsExtentIsDeleted`.
- **Cost:** 4 bytes per record.
