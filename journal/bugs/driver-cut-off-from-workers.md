# A driver that was cut off from the workers reported healthy shards as unavailable

- **Found by:** a model tester of the searches.
- **How it showed:** With one worker cut off from the others but not from the coordinators, the queries that it drove waited for their timeout and failed with `shard_unavailable`.
- **Cause:** Only the coordinator's pings could replace a driver, every try chose the same one, and its suspects, the healthy workers, were believed.
- **Fix:** A try after missing data uses another driver. After a second the coordinator has the driver ping five workers, and starts a second driver if it twice misses most of them. Suspects count only with an answer. Waiting for the round to fail was not enough: each level of the tree waits for two delegates.
- **Test:** `TestDriverThatIsCutOffFromTheWorkersIsReplaced`, `TestDriverThatIsCutOffFromTwoReplicasIsReplaced`, `TestShortQueriesLeaveADriverThatIsCutOff`.
- **Cost:** Five pings every 1 to 4 s of a long query. During the partition, about once a minute, queries take 5 s longer.
