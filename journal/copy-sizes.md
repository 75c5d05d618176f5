# The sizes of copies

The planner estimated a copy from the cluster's mean compression ratio. For one extent that gave 55 MB instead of 71 kB, so it was never repaired; for another a fifth of its size. A target's refusal then excluded it for all extents.

## Where the size comes from

The alternatives are calculated for 1,000 workers with 180 copies each, at 10 bytes for an extent and its size.

| Option | Cost | Result |
|---|---|---|
| All sizes in each heartbeat | 1.8 kB instead of 41 bytes; 900 kB/s at the leader | Rejected |
| Changed sizes in heartbeats | Little, but each new leader needs all, and the sender must track what arrived | Rejected |
| In the replicated catalog | A commit after each merge and day file, and a new format | Rejected |
| No size: try each target until one accepts | Two commits for each refusal, and scarce space no longer goes to the most urgent extents | Rejected |
| The leader asks a source, for the extents whose copies must change, every 30 s | Nothing while healthy. With 60,000 extents waiting, 20 kB/s | Chosen |

The size is what a repair downloads: logs, segment files and the dictionary. If the source does not answer within a second, the plan takes the raw size, and gives up no move.
The target still enforces the limit itself, and names each extent that it has refused for a minute, at up to 5 bytes in a heartbeat.

The planner also leaves the margin that a target keeps free. On a disk that other programs fill, it would otherwise assign a move, see it refused, and verify both other copies to remove it, for each extent once a minute.

## Measurements

| | Before | After |
|---|---|---|
| A heartbeat of a worker with 180 copies (`TestHealthyClusterSendsNoCopySizes`) | 41 bytes | 41 bytes |
| One repair step for 1,000 workers and 60,000 extents, healthy (`BenchmarkRepairPlan`) | 11 to 14 ms | 13 to 20 ms |
| The same after the loss of a zone, one run | 35 ms | 51 ms |

The machine had a load of about 80 on 32 cores. The list of extents to measure is a further pass, which first made the healthy step 22 ms against 8 ms. Now a step that finds none skips its other three passes, one of which the benchmark omits.
