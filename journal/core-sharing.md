# Sharing a worker's cores

## Problem

Go's scheduler is fair to goroutines. Eight heavy queries have 32 searches, so each step of a cheap query waited for dozens of time slices of 10 ms. Admission alone cannot fix that,
because the heavy queries may come from another coordinator.

## Design

A query holds a core to compute, and a free core goes to the query with the least attained service. That needs no estimate of cost. Service is rounded to powers of two, and the older
query goes first within a level. Exact least attained service would make equal queries take turns, and all finish at the end.

Scheduling is cooperative, so the hard case is a holder that does not yield. At the time of these runs, the scan sorted two million hashes in one call of about 0.5 s.
Median and maximum time of a one-row count beside eight such queries, on 4 workers of 2 threads. It takes 3 to 9 ms when idle. One run each, on 32 shared cores with a load average of 25 to 60:

| When a holder does not yield | Median, ms | Maximum, ms |
|---|--:|--:|
| Grant one more core every 10 ms, to whoever is next | 266 | 1,130 |
| After 2 ms to a job with far less service; to others after 10 ms, then every 250 ms | 42 | 246 |
| The same, but to others only after 250 ms (kept) | 21; 15 in a second run | 133; 111 |

The first rule was meant to prevent deadlocks. It soon ran all 32 goroutines at once, which is the state that the scheduler exists to avoid.

A worker also has one thread more than cores. When every thread computes, the runtime polls the network only every 10 ms. All three rows have that thread, so its gain was not measured alone.

## Workers with one thread

In a local cluster with more workers than cores, each has exactly one thread, because idle threads cost more than its queries. There a cheap query still waited for Go's preemption at every step.
Such a worker now gets a second thread while a query with 0.2 s of service is running. A median over a window beside eight modes per group, on 12 workers, in two alternated runs on a shared machine:

| | p50, ms | p99, ms |
|---|--:|--:|
| One thread | 33, 32 | 474, 500 |
| A second thread during heavy queries (kept) | 39, 46 | 156, 166 |

On 64 such workers and 32 cores that others also used, the same eight queries saturate the machine, and a count took 578 ms before this change. The kernel shares cores among processes, not queries, which no scheduler inside a worker can change.

## Work that did not yield

Beside eight modes per group, a one-row count still took up to 250 ms. A temporary build logged each stretch of over 8 ms of a thread's CPU time between two yields.

| Stretch | Longest | Change |
|---|--:|---|
| Merges of a grouped search | 611 ms | An operator kept its request's context, which had no job, so no merge could yield. The context is now bound to the job. |
| A leaf's report on 16 large groups | 127 ms | It yields after each large group. |
| Grouping 256 blocks into a hash table | 115 ms | It yields every 16 blocks. |
| Compiling an `IN` list of 100,000 values | 99 ms | It yields every 512 values. |

That left the count's maximum at 232 ms, so the yields were not its cause. The runtime cannot preempt a copy of a large report into new pages, and the
garbage collector spun on the spare thread until the copy ended. Such messages are now copied in chunks of 256 KiB.

| One-row count, 4 workers with 2 cores, about 95 requests each | Median, ms | Maximum, ms | Load average |
|---|--:|--:|--:|
| Idle | 2, 3, 3 | 8, 9, 7 | 10 to 28 |
| Beside eight heavy queries, with the yields | 4, 5, 10 | 232, 250, 218 | 27 |
| With chunked copies too | 4, 3, 4 | 26, 14, 18 | 9 to 27 |

The analyst mix on 8 workers with one core, 1 GiB and 3 million records each, without ingest: 1,000 queries a run, at load average 24 to 31, with the yields but before the chunked copies.
No query of the mix failed or was wrong. The goal is a p99 of twice the healthy one plus 50 ms, about 90 ms here.

| Beside | p50, ms | p99, ms |
|---|--:|--:|
| Nothing | 5.8, 5.6, 5.4 | 21.0, 19.8, 19.1 |
| 8 clients of another token with grouped queries | 12.2, 10.7 | 55.7, 49.9 |
| 32 clients of another token with `IN` lists of 100,000 values | 10.9, 10.5 | 70.9, 77.8 |
| One worker that is killed, wiped of 132 MiB and repaired, again and again | 11.5, 6.6 | 29.9, 24.6 |

Before the yields, the p99 was 435 ms beside the grouped queries and 766 ms beside the lists, but at load averages of 210 and 119, so the gain of the yields is not separated from the load.
One more run with the chunked copies, at load average 5 to 17, had a p99 of 22.9, 60.3, 67.0 and 34.3 ms, in the table's order.
In each run, 3 or 4 of the other token's about 320 grouped queries timed out. Four of its clients sent queries that take 5 or 9 s alone.
