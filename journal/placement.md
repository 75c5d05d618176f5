# Placement, repair and hot writers

## Partners

[Fixed copysets](copysets.md) have replaced this rule.

With two copies, each distinct pair of workers is a way to lose data. Random partners give a new pair for nearly every
extent. A fixed function of the worker's index gives few pairs, but is wrong while workers are joining and ignores zones.
Neither was built. The chosen rule ranks candidates by zone, then by how many other writers use them now, then by whether
they were this writer's partner before. Load ranks above history, because otherwise some workers collect several writers.

| Simulated: 300 workers, a new extent each on 10 days, in random order | Pairs | Most copies on a worker (mean 20) |
|---|---|---|
| 1 zone, or one per worker | 229 | 20 |
| 3 zones | 260 | 21 |

One choice takes 24 µs with 1,000 workers. The leader chooses and puts the result in the command, so a later release can
change the rule without making replicas diverge. The price of few partners is that one worker's repair has few sources.

## Deleting a surplus copy

When a replaced worker returns, there are three copies. Keeping the original preserves locality and balance, but the
catalog's record of it may be false: the worker may have a new disk. Counting the recorded copies would then delete the
only real one. So a heartbeat says whether its process has checked all its copies, only such workers count, and the
command is void if one of them has registered again since it was planned. With the flag ignored,
`TestWipedWorkerDoesNotCostTheReplacementCopy` loses the last copy. The first version of that test passed without the flag,
because the workers reported their loss before the planner ran; it now delays the reports.

Workers pull their assignments, and one goroutine applies them in the order of their revisions. Pushed commands would
need a generation check in the storage layer for every delete, and acknowledgements in the catalog.

`TestRandomFaultsLoseNoBatchAndEndWithTwoCopies` passed 1,500 seeds of crashes, wipes, pauses and drains on a lossy network.
On five real workers, a killed one was down after 4.0 s, and its extents had two copies again 15.8 s later.

## Hot writers

A writer with 90% of the records must be striped early, and ordinary writers must stay local.

| Signal | Why not |
|---|---|
| Share of the current rate | a bulk load of 32 writers at a time gives each 31 times the mean of 1,000 |
| Total against the mean of all workers | the same, until most writers have run |
| Total against the median of the writers | when a second wave starts, half the writers have almost nothing |
| **Total against the upper quartile of the other writers** | chosen; the first three were rejected by reasoning |

The stripe count is 8 per mean share, so that it is already large while a bulk load still hides the writer's true share,
and the stripes of all writers stay below 8 per worker. A stripe's second copy goes to its primary's usual partner, so
striping adds no pairs.

| Load | Result |
|---|---|
| Simulated: 1,000 workers, 90% on one, 32 or 1,000 writers at a time | 13 of 18,000 batches stay local; the busiest primary has 1.5x the mean of any tenth of the load |
| Simulated: balanced, 3x uneven, or one shipper; 1, 32 or 1,000 at a time | no batch is striped |
| 64 processes, `bench --workload hot-shard`, in time order or by shard | disk use at most 1.30x the mean; 0.24x on the hot worker |
| 64 processes, `bench --workload zipf` | 1.00x on every worker |

The weakness is a hot writer that finishes before any other starts: it looks like a table's only shipper and stays local.
