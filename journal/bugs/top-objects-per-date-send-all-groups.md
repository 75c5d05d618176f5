# A top-k for each date sent all groups

- **Found by:** A model tester of the clients.
- **Symptom:** The top 3 objects of each `ts::date` sent up to 88% of the raw size, and 0.015% with `date_trunc('day', ts)`.
- **Cause:** The planner groups by the bucket and computes the date from it, but only a plain key could partition a search or a split.
- **Fix:** The grouping lists those expressions, and `partitionByBuckets` replaces one that partitions a window by its bucket.
- **Test:** `TestLabelOfATimeBucketPartitionsATopK`, and `bucket_partitions.sql` of `TestSameAnswersAsPostgres`
- **Costs:** None.
