# The promises, and an independent check of them

The list and the check are model-compiled, by an author who wrote none of the product and did not use `test/history`. The cited page is authoritative.
The results are for the unchanged binary of commit b89dd8a2: **in eight runs, no acknowledged record was lost and no answer was wrong.**

## Method

A run has 3 or 5 coordinators and 6 to 7 workers in three zones. Each node is a process with its own network namespace and ext4 file system, so a partition drops packets and a power loss discards unsynced writes.
The runs had 270 s of faults each, four at a time on 16 busy cores, with the seeds 11 to 18. A seed fixes the order of the node faults, not the timing or the clients' choices.
`SHARDSTAT_DAY_FILE_RECORDS=500`, `SHARDSTAT_DAY_FILE_DELAY=0s` and `SHARDSTAT_CACHED_RECORDS=1` let 1.3 million records reach day files and the cache. A day of event time passes in 30 s, and 1% of most senders' records are up to two days late.

The recorder logs each request, reply and fault with its time, and every record that it sends. The checker runs afterwards on that log:

1. Each record has a stream and an index. A stream is a batch, a file, an object, a Kafka partition or a shipper.
2. For each snapshot that an answer names, an uncached query lists the count, sum and maximum of each stream's indexes.
3. That list must be a prefix of each stream, and all or nothing of a batch. It must cover what was acknowledged before the query started, and nothing that was sent after it ended.
4. The answer must equal a NumPy computation on the sent records of those prefixes. There are 12 query forms and 8 filters, with random windows.

Step 2 uses the system under test. Searching for a subset of the unacknowledged writes would not, but is exponential. Step 3 and a final export, compared field by field, bound what a wrong list can hide.

Each run also alters its own record in 18 ways, such as a lost batch, a repeated record, a count that is off by one, a stale lookup and a missing receipt. The checker reported each under the expected promise.

## What happened in the runs

The counts are totals, from the record. Each item occurred in every run, unless its row says otherwise.

| Event | Count |
|---|---|
| One worker killed, without power, paused, cut off from all nodes, or only from the workers | 34, 32, 32, 31, 24 |
| The leader killed, without power, paused, or cut off | 27, 25, 26, 35 |
| A follower paused or cut off; a whole zone without power, paused or cut off; all nodes without power; all workers but one killed | 8 of each |
| Worker disks wiped, rolled back, truncated, or with a flipped bit in each file | 15, 14, 13, 13; two together 16 times, with three copies |
| Coordinator disks wiped or rolled back | 11, 11; two together only with five coordinators |
| Loaders, followers and consumers killed, paused, or cut off | 458, 229, 48 |
| `replicas` from 2 to 3 and back, a new worker with a rebalance, a drain and its cancellation, `ADD COLUMN` | 8 of each. The new worker reached 110 to 167 copies. |
| Day files | Up to 119 to 223 on one worker. 32 or more CPU profiles per run show each of `daytopk`, `dayrank` and `dayaggregate`, and 29 or more `daybuild`. |
| Write attempts with an unknown outcome | 2,181 |
| Retracted batches; retracted loads | 322; 7, in six of the runs |

The checker gave seed 18 "missing evidence": no sample of `status`, one a second, saw `moving_extents` above 0. Its new worker did get copies.

## Promises that were checked

| Promise | Source | Check | Result |
|---|---|---|---|
| An acknowledged batch is durable on two nodes, and whole or absent | Brief 1; [guarantees](../docs/guarantees.md#1-durable-acknowledgement) | Step 3, after power losses and lost disks; the final export | Held: 10,565,136 records exported |
| Data survives one lost worker disk, or two with three copies, also during a move | Same | Disks are lost once nothing is under-replicated, directly before or after the start of a move | Held |
| Commits survive the lost disks of a minority of the coordinators | [Coordinators](../docs/guides/coordinators.md#how-many) | Step 3 | Held |
| A snapshot has every batch acknowledged before the query, and each record once | Brief 2; [guarantees](../docs/guarantees.md#2-fixed-snapshots) | Step 3; later queries get no earlier snapshot | Held: 21,501 snapshots |
| A snapshot ID or a pin gives the same answer later | Same | Step 4 on earlier IDs | Held: 2,753 answers |
| Lookups and views read that snapshot, and `--replace` is atomic | Same; [files](../docs/guides/load-files.md#replace-a-file) | A price list is replaced every 8 s by a loader that is killed at random | Held: 4,230 answers, 237 versions |
| Answers are exact, with the smallest key for a tie and the lower median | Brief 3; [guarantees](../docs/guarantees.md#3-exact-answers) | Step 4 | Held: 24,872 answers, 18,168 within a fault, 3,581 on the PostgreSQL port |
| Day files and cached results change no answer and no freshness | Same | Steps 3 and 4, with sliding windows, late records and retractions | Held: 3,842 cached answers |
| Without a reachable copy, a query waits and then fails | Brief 4; [guarantees](../docs/guarantees.md#4-no-partial-answers) | An uncached query while one worker runs | Held: `shard_unavailable` at the timeout, 8 of 8 |
| A query reports its bytes, which are under 1% on Zipfian data | Brief 5; [guarantees](../docs/guarantees.md#5-few-bytes) | The reported figures of a final mode, top-60 and median | Held: at most 0.009%, 0.034% and 0.024%. Not compared with a packet capture. |
| A key, a producer's number or an equal body is stored once | [HTTP](../docs/reference/http-api.md#retries) | Retries on other workers, also after 50 ms; one batch ID for all replies | Held: 5.2 million records, 686 duplicate replies |
| `dedup=record` stores each ID once | [Shippers](../docs/guides/log-shippers.md#what-counts-as-a-duplicate) | Overlapping retries with other boundaries | Held: 1.8 million records, 2.0 million duplicates |
| A loaded or grown file is stored once | [Files](../docs/guides/load-files.md#each-record-once) | Step 3; an exit status of 0 acknowledges | Held: 1.7 million records |
| A followed log is stored once through rotations | [Following](../docs/guides/follow-logs.md#the-guarantee) | Step 3, with lines written in two parts; complete and without a gap at the end | Held: 306,400 records, 120 renames |
| Each Kafka message is stored once | [Kafka](../docs/guides/kafka.md) | The same; two consumers in separate groups compete on librdkafka's mock | Held: 700,800 records |
| Each object of a bucket is stored once | [Buckets](../docs/guides/buckets.md) | The same; two followers, and keys in no order, on SeaweedFS | Held: 858,600 records |
| An `INSERT` is atomic, and applied once with a request ID | [HTTP](../docs/reference/http-api.md#repeated-requests) | Each is sent twice over HTTP, or once on the PostgreSQL port | Held: 825 statements |
| A quarantined record is stored once, and retracted with its batch | [Files](../docs/guides/load-files.md#bad-records), [disputes](../docs/guides/disputes.md#retract-or-replace-data) | The final count, for keyed batches | Held: 288 rejects |
| A retraction stays, and a retry of its batch is refused | [Guarantees](../docs/guarantees.md#the-life-of-the-data) | Step 3; each batch is sent again | Held: 322 of 322 got 409 |
| Exactly the records before the cutoff expire, it never goes back, and an earlier period is refused | [Retention](../docs/guides/retention.md#what-expires) | A second table, whose cutoff moves through its batches | Held: 970 answers, 314 refused queries. One such query was answered, without `retained_since`, as [documented](../docs/reference/sql.md#expired-records) while nothing has expired. |
| A receipt whose ID came with an answer is kept, and verifies | [Disputes](../docs/guides/disputes.md#receipts) | All are read at the end, and compared with their answers | Held: 21,355 read, 240 verified |
| A restricted token reads only its tables and rows, and gets no statistics | [Guarantees](../docs/guarantees.md#restricted-tokens) | Step 4 with the condition, on the same dashboards as an unrestricted token; other routes | Held: 8,769 answers, 949 refusals |
| An export is complete, or fails | [Export](../docs/guides/export.md) | Step 4 | Held: 913 exports |
| A backup under faults restores the same answers, on earlier snapshots too | [Backup](../docs/guides/backup.md) | Two backups per run; a restore on four empty workers; step 4 | Held: 288 answers |
| Writes resume within 3 s of one node's failure | [Guarantees](../docs/guarantees.md#recovery) | One batch to one other worker at each such fault | Held: at most 1.81 s in 292 faults |
| Copies and zones are restored, and the cluster restarts after a power loss, without an operator | Same | `status` and `/readyz`; no node exits or panics | Held |
| Queries are answered while one worker is cut off from the others | Same | A query 2 s into each such partition | 24 of 24 answered, but see the [leads](#leads) |

## Promises that were not checked here

| Promise | Source |
|---|---|
| Keys last 7 days, receipts 400 days, and record IDs beyond the last 1,000,000 are found by their time | [Guarantees](../docs/guarantees.md#each-record-once) |
| A minority of wrong clocks moves neither `now()` nor the cutoff | [Recover](../docs/guides/recover.md#wrong-clocks) |
| Full, slow and hung disks cost only time; repairs stop at 80%; the delayed replacement of a dead worker | [Workers](../docs/guides/workers.md) |
| Overload gives a wait or a 429, and a disconnect stops its query | [Scheduling](../docs/reference/scheduling.md) |
| Copytruncate, compressed rotations, pipes, edited copies and their gaps | [Following](../docs/guides/follow-logs.md) |
| Overwritten objects; Kafka's shared groups, transactions and gaps; a real broker or Amazon S3 | [Buckets](../docs/guides/buckets.md), [Kafka](../docs/guides/kafka.md) |
| Drops, `undrop`, purges and generated columns | [Retention](../docs/guides/retention.md), [SQL](../docs/reference/sql.md) |
| `recover`, cold copies, changed addresses, removed workers, rolling restarts and upgrades | [Recover](../docs/guides/recover.md), [coordinators](../docs/guides/coordinators.md), [deploy](../docs/guides/deploy.md), [upgrade](../docs/guides/upgrade.md) |
| TLS, revoked tokens and the audit log | [Security](../docs/guides/security.md) |
| The rest of the SQL dialect, the log formats, the alerts and the console | [SQL](../docs/reference/sql.md), [formats](../docs/reference/log-formats.md), [monitoring](../docs/guides/monitoring.md) |
| All of this at 1,000 workers, with full-size extents and the default thresholds | Brief |

## False alarms

The trial runs on earlier commits failed for these reasons. The checks were corrected before the eight runs.

| Symptom | Cause | Correction |
|---|---|---|
| The workers listed 1,086 copies of 542 extents for 90 s | By the code, a worker's count includes empty open extents, and `extents` omits them. That extent was not identified. | Up to three such extents are allowed. |
| `loads --check` failed | The event times are weeks old, so all sources were stale. | `--stale-after` |
| Backups and uploads hung | SeaweedFS has Unix sockets in `/tmp`, which its instances shared despite their network namespaces. | A private `/tmp` |
| An answer reported 0 bytes | It took the answer of an equal running query, and sent nothing. | 0 is accepted only beside such a query: 9 answers. |

## Leads

None is a wrong answer. Of the queries, which had a timeout of 5 or 6 s, 68 ended in a timeout or `shard_unavailable`. 56 overlapped a fault of a coordinator, a zone or most workers, and 7 a cut-off worker just after another had lost its disk.

- **A partition of one worker can delay running queries by 6.6 s.** With seed 18, two queries timed out when one worker was cut off from the others, 4 s after another of its zone had resumed from a pause. A smaller test with three copies repeated it: in 3 of 12 partitions after such a pause, queries took 5.7 to 6.6 s, and in 12 without one, none took 4 s. All ended before the partition did. [The manual](../docs/internals/query-execution.md#the-driver-fails-or-is-cut-off) says 1.5 to 5 s. The cause was not found; the resumed worker may still be avoided. The other 3 timeouts overlapped or directly followed a second worker's fault.
- **A worker that returns seems unusable for some seconds more.** If its partner failed within 1.2 s of the end of a 7 s partition, queries took 4 to 6 s or failed as `shard_unavailable`. With 10 s between the faults, none took 4 s in 18 partitions. TCP's retransmission backoff would explain it, but that was not confirmed.
- **An error can name the wrong cause.** In a trial run, an export failed as `shard_unavailable` while only one worker was cut off, some 25 s after a lost disk. The manual gives `unreachable` or `catalog_unavailable` if that worker served it. It was not repeated.
