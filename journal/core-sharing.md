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
