# Bringing a snapshot to a new driver

## Problem

A query may put 10 KB on the coordinator's link, besides its result. A driver's first query on a table carried 10.5 KB at 1,000 extents, and single queries
of a burst up to 72 KB.

A build that logged every request to a driver ran five bursts of 40 on 2,000 extents: once on 32 busy cores, and twice confined to 14.

| Run | Workers that drove | Requests with a full view | Requests refused for a lost base | Largest query |
|---|--:|--:|--:|--:|
| 32 cores | 8 | 17 | 0 | 28.9 KB |
| 14 cores | 23; 20 | 53; 71 | 0; 0 | 54.8; 53.3 KB |

1. **A burst changes drivers.** A worker that a hedge overtakes as a leaf drives nothing for a minute, and under load that reaches all four drivers.
   Each new one received 20 KB of extents and 5.9 KB of directory from each coordinator.
2. **A hedged query paid once per driver.** The largest queries on 14 cores went to two new drivers. Three are allowed, which fits 72 KB; that figure itself did not recur.
3. **A view counted as delivered only when its query ended**, so the queries that started meanwhile sent it again.
4. **The coding was poor**: rows of mixed fields, deflated only above 4 KB, and a directory in the order of registration.
5. **A busy coordinator evicted the base of an idle one** from a driver's 32 views. `bench` spreads its queries evenly, so only a test showed this: 25.8 KB for 3,000 extents.

## Coding

Bytes for extents and a directory that were saved from that cluster. Its 2,000 records per worker make the time ranges irregular, so a view is larger than on the test bed.

| View | 1,000 extents | 2,000 extents |
|---|--:|--:|
| Rows, deflated (before) | 10,218 to 10,617 | 19,077 to 20,135 |
| Columns of differences, deflated together | 5,366 | 10,787 |
| The same, a Huffman code per byte plane (estimated headers) | 5,647 | 11,527 |
| The same, exponential Golomb codes (calculated) | 5,305 | 10,130 |
| A Huffman code per column, of differences or of offsets from the minimum; blocks of 256 values | 5,224 | 10,742 |
| Blocks of 512 | 5,041 | 10,216 |
| Blocks of 1,024 (kept) | 5,031 | 10,015 |
| Blocks of 4,096 | 5,031 | 10,303 |

Deflated columns are nearly as small, but a deflater is not worth starting for less than 4 KB, which is the size of most deltas.

| Directory of 1,000 workers | Local cluster | Numbered host names, shuffled | Random 64-bit names and random addresses |
|---|--:|--:|--:|
| CBOR, deflated (before) | 5,856 | 5,495 | 14,843 |
| Front-coded in ID order, deflated | 3,340 | 5,548 | 14,560 |
| A Huffman code per character position (estimated headers) | 2,384 | 2,698 | 11,924 |
| Front-coded in name order, deflated (kept) | 1,334 | 2,160 | **18,411** |

The kept form is **worse for random names**, and takes 0.2 to 0.5 ms to encode instead of 0.1 to 0.2 ms. No form fits random names into 10 KB.

## Transfers

A driver that lacks 512 entries or more copies them from another driver before the query. The coordinator knows each view exactly, so it names the missing extents as
runs in the source's view, and the digest of the result. Copying the whole view would be simpler, but a one-day query would then wait for 60 days of extents.
If no source has them, the coordinator sends them in a request of their own, whose reply confirms them at once. In the logged run on 32 cores, a copy of 1,000 to 3,000 entries took
2 to 7 ms before the bursts and up to 73 ms during them.

With round trips of 2 to 4 ms on the simulated network and 3,000 extents, the coordinator's own request follows after 4 ms if the source has crashed, 8 ms if it has restarted,
23 ms if it is paused, and 55 ms if it answers the ping and then stalls.

## Results

1,000 workers and three coordinators on one shared machine with 32 cores. Each run started from a new copy of the data, and the versions alternated. Every answer was
right. Bytes are `coordinator_bytes`, which includes the result. "Coding" has the two codings and nothing else.

```sh
shardstat bench --data-dir "$data" --workload analyst --workers 1000 --records 2000 --load-only
run="shardstat bench --data-dir $copy --queries analyst"
$run --warmups 0 --count 100
$run --ingest-rate 1000 --warmups 40 --count 200 --concurrency 40 --burst
$run --ingest-rate 1000 --warmups 40 --count 200 --fault kill --fault-target driver
```

| First 100 queries, 1,000 extents | Mean, KB | Maximum, KB | Over 10 KB |
|---|--:|--:|--:|
| Before | 2.9 | 17.4 | 13 |
| Coding | 1.5 | 6.9 | 0 |
| After | 1.0 | 6.6 | 0 |

| Five bursts of 40, by run | Mean, KB | Maximum, KB | Over 10 KB, of 200 | Median burst, ms | Longest burst, ms |
|---|---|---|---|---|---|
| Before | 1.8, 2.5, 1.7 | 17.7, 26.1, 9.9 | 3, 16, 0 | 833, 1,036, 696 | 896, 1,080, 778 |
| Coding | 1.7, 1.1, 1.4 | 22.6, 4.5, 4.7 | 4, 0, 0 | 839, 732, 995 | 889, 948, 1,156 |
| After | 1.1, 1.2, 1.3 | 5.4, 6.0, 7.0 | 0, 0, 0 | 717, 808, 858 | 768, 851, 869 |
| Before, 14 cores, logged | 7.6, 9.7 | 54.8, 53.3 | 54, 74 | 1,986, 2,363 | 2,363, 2,591 |
| After, 14 cores, logged | 1.7, 1.9 | 9.7, **15.3** | 0, **4** | 2,013, 2,108 | 2,328, **3,101** |

On 14 cores, 4 of 28 and 12 of 58 copies timed out, after 48 to 527 ms as the coordinator saw it. Each of the four queries above 10 KB followed one.
They may also explain the longest burst.

| Driver fault, by run | Version | Maximum, KB | p50, ms | p99, ms | Maximum, ms |
|---|---|---|---|---|---|
| Killed | before | 10.5, 10.4, 10.3 | 51, 50, 26 | 172, 157, 73 | 199, 222, 86 |
| | after | 6.7, 6.1, 5.2 | 72, 53, 29 | 232, 137, 85 | 336, 154, 97 |
| Paused | before | 10.4, 10.3, 10.3 | 44, 32, 25 | 121, 91, 92 | 217, 222, 227 |
| | after | 5.3, 5.9, 5.2 | 42, 34, 26 | 176, 101, 96 | 230, 222, 222 |
| Slow | before | 10.3 | 44 | 143 | 225 |
| | after | 5.2 | 44 | 128 | 201 |

The median query of these runs carried 1.4 to 2.1 KB before and 1.0 to 1.3 KB after. The new version has the higher p50, and the higher p99, in five of the seven pairs.
Four more pairs ran 150 queries during ingest without a fault, and show no consistent difference in time:

| By run | Median, KB | Maximum, KB | p50, ms | p99, ms | Empty query p50, ms |
|---|---|---|---|---|---|
| Before | 2.2, 2.3, 1.6, 1.7 | 26.5, 9.8, 16.7, 19.3 | 29, 32, 28, 26 | 105, 95, 77, 85 | 12, 13, 11, 11 |
| After | 1.2, 1.2, 1.0, 1.1 | 4.5, 4.3, 5.1, 5.3 | 35, 28, 28, 26 | 99, 79, 75, 86 | 16, 13, 12, 11 |

Building and applying a delta of 500 grown extents takes 0.54 to 0.74 ms instead of 0.35 to 0.37 ms.

With 60 days stored (`--workload history --records 2400`), 36 one-day queries were followed by 36 of 30 days, in one run each:

| | One day: maximum; over 10 KB | 30 days: maximum; over 10 KB | Slowest 30-day query |
|---|---|---|--:|
| Before | 16.4 KB; 6 | 274 KB; 9 | 549 ms |
| After | 6.2 KB; 0 | **133 KB; 3** | 293 ms |

## What still misses

Each coordinator sends each extent once, at 4.5 to 5 bytes here, with the first query that reads it. That query exceeds 10 KB from about 1,800 new extents: 10.8 KB were
measured at 2,000. So does a query whose copy times out or has no healthy source.

## Wrong guesses

- **A lost base caused the large queries of a burst.** No logged request was refused for one.
- **Name order is free for random names**, because the shared prefixes pay for the indexes. Their directory grew by a quarter.

## Not built

- **Sending views ahead of any query.** The same bytes would cross the link, and only leave the per-query figure.
- **Sharing views among coordinators**, by comparing digests of blocks of extents. It would turn three large first queries into one, which would still miss.
- **Ticks of a minute instead of a second.** They would save an estimated 1.5 bytes per extent here, but a lost extent would fail queries whose window is up to a minute away.
- **Keeping a suspected driver.** The minute's exclusion protects latency ([hedging.md](hedging.md)), and a change of driver now costs the link little.
