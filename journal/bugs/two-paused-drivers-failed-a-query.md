# Two paused drivers failed a query that needed neither

- **Found by:** a model tester of faults, as a lead.
- **How it showed:** With two of six workers paused and a timeout of 3 s, 6 to 8 of 120 queries on the other workers' time windows got `shard_unavailable`.
- **Cause:** Both paused workers were drivers. A third driver started only after one had been silent for 5 s, since each repeats every task.
- **Fix:** A driver that has answered no ping has probably not started the query, so it does not count against that limit. All 120 queries were then answered, in three runs.
- **Test:** `TestTwoPausedDriversDoNotFailAQueryThatNeedsNeither`.
- **Cost:** Three drivers can run a query if the first pings of one are very late.
