# Checking every benchmark answer

## Problem

A benchmark run is 1,000 filtered and windowed queries on 10^9 records, while 1,000 batches arrive each second. Every answer has to be
compared with a computation that shares no code with the engine. A copy of the records would take 14 GB in the most compact naive
layout, and each query has its own snapshot.

## Records are a function of (seed, shard, row)

The generator is counter-based, so the reference regenerates the records on every pass and stores none. A snapshot is one row
count per shard.

Indexing by row, not by batch, lets the load use batches of 50,000 and the background ingest batches of 12 on the same dataset. It also
makes a load resumable: the catalog's record count of a shard is the next row to send.

`math/rand`'s Zipf needs an exponent above 1 and a stateful source. The sampler is an alias table over rank buckets instead: exact for the
first 4,096 ranks, and flat within 0.4% of the rank after that.

## Counting keys

Measured with `BenchmarkAnalystMix`: 1,000 analyst queries on 100 x 10^6 records with 10^7 keys, on 32 cores that other work was also using. One run each.

| Counters for a mode or top-k | Wall time | CPU in counting | Peak memory |
|---|--:|--:|--:|
| One `uint32` per key | 29.8 s | 362 s | 3.3 GB |
| One byte per key, overflows in a map | 21.5 s | 373 s | 3.7 GB |
| The same on huge pages | 21.0 s | 313 s | 3.7 GB |
| **Totals per page of 256 keys, then counters for the 1,024 largest pages** | 12.7 s | 155 s | 1.2 GB |

I first blamed the size of the counters and then the TLB. Both guesses were wrong: 32 cores that each increment a private array
larger than their cache are bound by random memory access, and a 10 MB array misses about as often as a 40 MB one. The byte counters
gained wall time only because more queries fit in a pass.

The chosen method keeps both passes in the cache. It is still plain counting: if the k-th count does not exceed the total of every page that was left
out, a third pass counts every key. That happens on uniform keys and on small results. A property test compares it with maps and sorts over the CSV form of the records.

Percentiles use radix selection with 14 bits per pass: two passes for response sizes, five for 63-bit values.

## Which snapshot did a query read?

| Option | Verdict |
|---|---|
| Accept any answer between the acknowledged and the sent batches | A mode or a median is not monotonic, and the candidates are 2^n subsets. |
| Infer it from `snapshot_records` | Batches of different shards commit in any order, so the count does not identify them. |
| Add a shard column and replay `GROUP BY shard` | Changes the table that is measured, and scans all of it for each query. |
| **Replay a lookup of each uncertain batch's first record** | Chosen. |

The replay trusts the engine only as far as it can be cross-checked. The batches found must form a prefix of each shard, must include everything acknowledged before the query, and
must add up to `snapshot_records`. The answer must then match the reference on exactly those rows.

### One record does not identify a batch

The lookup took the presence of a record's time, key and size as proof of its batch. With 1,000 shards of 2,000 `cdn` records, all shards start their next day at the same
millisecond, and two of them request the same object. A run of 543 queries reported 3 snapshots as having 12 records too few. The engine was right.

| Option | Verdict |
|---|---|
| Compare all columns | 16 times rarer, since `pop` differs, but still a guess. |
| Let the writer extend a batch until it has a record of its own | Changes the workload, and a record that arrives a day late can still equal it. |
| Ask the catalog for the snapshot's batches | No released interface lists them, and the benchmark must run on old releases. |
| Search all subsets of the batches without a record of their own | Exact, and my first version. With 140 such batches in a test, it had not ended after ten minutes. |
| **Locate every sent row that equals a marker, and compare counts** | Chosen. |

No record is dated after the arrival of its shard's next row, so only the rows since the oldest marker have to be generated again. A batch gets a marker that no other batch has.
If it has none, all its records are markers, and it is included if the snapshot has enough of each. Every accepted choice then consists of the same records. A failed choice
among such batches proves nothing, so it is reported as an error and not as a wrong answer. In the test, with 200 shards and 200 objects, only batches of one record lacked a marker.

The check is now stricter, because it compares counts: a batch that is stored twice but counted once in `snapshot_records` used to pass this step. The same command then had
659 correct answers and no violation.
