# What the fixes of 0.5.0 cost

The question was whether the fixes slow the common paths: every goroutine now starts through package `panics`, the planner asks
`choice.Allow` before each rewrite, and each consensus message is 8 bytes longer.

## Queries and batches

`dd162d72` (0.4.0) and `7bb5a1c1` ran alternately, three times each, on an otherwise idle machine with 32 cores:

```sh
shardstat bench --workload cdn --workers 24 --worker-threads 1 --records 2000000 --seed 77 --query-seed 77 \
  --worker-bandwidth '' --coordinator-bandwidth '' --ingest-rate 200 --queries production --count 600
```

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Query p50, ms | 15.2, 14.4, 14.3 | 15.9, 14.1, 14.8 |
| Query p99, ms | 68.9, 61.6, 59.5 | 65.5, 57.4, 61.1 |
| Query CPU p99, ms | 353, 354, 325 | 392, 344, 372 |
| Load, million records/s | 8.2, 10.1, 10.2 | 9.4, 10.3, 10.6 |
| Acknowledgement p99 beside the queries, ms | 19.3, 20.0, 18.9 | 18.2, 17.9, 19.9 |

All answers were right. The ranges overlap in every row, so three runs show no cost. The first pair was slower on both sides.
This says nothing about 1,000 workers, joins, day files or the loader, which the mix does not use.

### After the fixes of timeouts, memory and hung disks

Those fixes put cancellation checks and reservations into loops that every query runs. `dd162d72` and `6db851aa` ran alternately, three times each, on an otherwise idle machine,
with 24 workers and the new seed 931.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| HTTP, query p50, ms | 14.9, 13.9, 14.6 | 12.9, 13.6, 13.1 |
| HTTP, query p99, ms | 68.6, 71.6, 65.3 | 74.3, 67.8, 98.3 |
| PostgreSQL port, query p50, ms | 14.1, 13.9, 13.7 | 12.6, 13.5, 12.7 |
| PostgreSQL port, query mean, ms | 17.1, 16.5, 16.1 | 15.2, 15.7, 15.3 |
| PostgreSQL port, query p99, ms | 105, 68, 72 | 58, 63, 81 |

The load rate and the p99 of acknowledgements did not differ. The median fell by 3 to 13%. The p99 varies more between runs than between the builds, so a cost of 10% there would not show.

### After the last fix

`dd162d72` and `55e341ee` ran alternately, five times each, on an otherwise idle machine, with the new seed 4417 and `--count 2000`. All answers were right.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Query p50, ms | 15.5, 14.7, 14.4, 13.9, 15.0 | 14.9, 13.3, 13.9, 12.8, 13.9 |
| Query p99, ms | 79.7, 66.8, 67.5, 62.7, 70.4 | 76.3, 67.3, 70.1, 60.2, 73.9 |
| Slowest query, ms | 244, 195, 157, 148, 187 | 286, 145, 253, 250, 165 |
| Acknowledgement p50, ms | 4.3, 4.1, 4.1, 3.9, 4.3 | 4.6, 4.1, 4.2, 3.8, 4.4 |
| Acknowledgement p99, ms | 18.9, 17.4, 17.3, 16.5, 17.8 | 19.9, 16.9, 18.3, 16.9, 19.4 |

The median is 3 to 10% lower in each pair. The p99 of queries does not differ beyond the noise; that of acknowledgements is up to 9% higher in four of five pairs.
The slowest top-100 by bytes takes 7 rounds instead of 3 in every run; its cause was not examined.

## Other paths

These are from the bugs' own files, and were mostly measured on a loaded machine, some in one run.

| Path | Cost |
|---|---|
| `INSERT` with a request ID | 16 ms instead of 8 to 12 |
| A refused `DROP` | 8 ms instead of 2 to 4 |
| An object of 100 MB | 10 to 15% longer |
| JSON with `ignore` | 5 to 14% longer |
| A load with quarantine and a generated column | 20% more CPU |
| Files of 20 shards with equal times | 2.4 to 3.1 s instead of 2.0 to 2.4; 15 s if all their integers are equal too |
| A grouping by the quotient of a numeric and a constant | About twice the time |
| A prorated sum through a join, for 8,000 customers and time buckets | About twice the time in 5 of 8 forms, at worst 3.5 s instead of 1.4; probably the added `min` and `max` |
| A regular expression of 1,500 words with 256 MiB and 16 threads | 1.2 to 4 times as long. Of eight at once with 8 threads, two got 429 |
| A purge of 900,000 record IDs | 28 MB of catalog. A backup right after it waits about 10 s per million IDs |
