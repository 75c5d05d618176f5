# Finished queries and lost hedges kept their keys in memory

- **Found by:** `TestQueryMemoryDoesNotGrowWithTheKeyCount`, which failed once on an overloaded machine, with a growth of 129 MB.
- **Symptom:** One sweep of that test takes about 45 MB per task. With paused workers, which causes hedges, two queries in a row grew a worker by up to 100 MB.
- **Cause:** A worker frees a query's scans after 5 s or more, unless the same driver sends the next query. Until then each scan keeps its window of hashed keys, and a hedge adds a scan.
- **Fix:** A scan that needs a window first releases those that no call has used since it started. Beside a window in use, it takes a smaller one. The same runs grow by at most 60 MB.
- **Tests:** `TestASweepReleasesOnlyTheWindowsOfIdleScans`, `TestConcurrentSweepsOfNumbersTakeSmallerWindows`.
- **Cost:** A sweep that waits for a slow worker can lose its window to a new query, and then repeats one pass. Concurrent sweeps of numbers take up to four passes instead of one or two.

The test then failed once more, with 123 MB. With paused workers it exceeded its limit in 3 of 52 runs. A hedged worker runs the other worker's task beside its own, and
the collector allows garbage of 30% of the page cache and the ballast, so the figure depended on how many hedges the scheduler caused. All of that memory is within `--memory`.
A fixed ballast of 20 MB (at most 100 MiB in 60 runs) and slabs of 1 MB (123 MiB in 42 runs) did not remove the dependency, and were dropped.

The test now kills one of the two workers first. The other reads all 8 million keys, twice as many as before, under the same limit, and grows by 50 to 60 MB on an overloaded machine.
Without the bound on a window's size it fails with 135 MB.

That version measured a growth of 0 in 3 of 42 runs, which fails its check that anything was measured. One of the three had no bound on a window's size.
The baseline was the worker's memory right after the load, whose garbage a query can reuse. The test now restarts the cluster between the load and the queries, so the baseline is about 5 MB.
The growth is then 51 to 75 MiB, also with paused nodes on two cores, and 130 MiB without the bound.

That version still measured 0 in 1 of 4 runs on an overloaded machine. The restart seals the extents, so the queries' processes built the summaries, with 300 MB of garbage.
The baseline included it if the sample preceded its release. The test now builds the summaries in a run of their own. See also [bench-takes-a-failed-scrape-for-zero.md](bench-takes-a-failed-scrape-for-zero.md).
A query that is retried because a node was paused for seconds still adds memory: the growth was then up to 95 MiB.
