# A follower exited when the records to compare with were unavailable

- **Found by:** a model tester.
- **How it showed:** The two workers with the previous file were down for 30 s during a rotation. The follower exited, with half of the records stored.
- **Cause:** The client does not retry `shard_unavailable` or `timeout`, and the follower treated both as final.
- **Fix:** The follower of a file or a pipe repeats the poll. A retry inside the client was not chosen, because it would hold the claim and the snapshot through the outage.
- **Test:** `TestFollowerRepeatsAComparisonAfterAnOutage`
- **Cost:** Those retries ignore `--retry-timeout`. The follower sends no heartbeat meanwhile.
