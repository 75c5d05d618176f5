# The history checker

The simulation shares its types with the engine, and leaves out HTTP, TCP, bbolt, retention and the loader. `test/history` was
written from the promises and the user documentation, before its author read the engine. [Guarantees](../docs/guarantees.md) describes it.

## Design

| Problem | Options | Choice |
|---|---|---|
| Which batches does a snapshot hold, if some writes timed out? | Search for a linearization; ask the snapshot | Ask, with `GROUP BY batch` on the same ID. The check is then linear, and every other answer must agree with that list. |
| Histories with thousands of batches per snapshot | Store all rows; store runs | Runs of consecutive batches with equal counts, which loses nothing. |
| Partitions with unchanged `argv` | A namespace per node, with new addresses; one private loopback | One loopback. Each node has its own group ID, which nftables copies to the connection's mark. That also allows failures by the direction in which a connection was opened. |
| Measuring stalls | The writers' own latency; probes | Probes at a fixed rate to each worker. A writer that retries elsewhere hides a stalled worker. |

## Violations

| # | Found by | Symptom | Cause | Fix |
|---|---|---|---|---|
| 1 | Seeds 12 and 16 | **A wrong answer with status 200**: 406 of a snapshot's 441 records | A retry fetched the manifest again to learn of moved copies, and used all of it. It lacked the extents that had expired since the query began. The coverage check compares with the manifest, so it passed. | A retry keeps its extents and takes only the replicas. |
| 2 | Seeds 11 and 14 | No acknowledgement for over 5 s while one worker received nothing | After earlier faults the writer avoided every worker. They all tied, and the tie went to the current partner, which had just failed: three times 1.75 s. | The list is ordered, and the oldest failure is chosen first. |
| 3 | Separate machines, a worker's disk at 10 IOPS | 3.4 s stall on its partner | The next probe waited about 1.4 s for a slow group, and then 2 s for the timeout of its own. | The timeout is 1.25 s. The stalls were then at most 2.5 s. |
| 4 | The same on the leader's disk | No acknowledgement in the whole cluster for all 7 s | The leader resigned only after 1.5 s without any progress, and this disk made a little. | It resigns after 1 s of being 250 ms behind. |
| 5 | The rerun after 4 | 2.2 s once, but then 6.7 s | The leader that had resigned campaigned at once, and won twice. | It waits 3 s. Four slow leaders then cost 2.2 to 2.8 s each. |

1, 2, 4 and 5 have a unit test that fails without the fix. An earlier, unexplained stall of 3.5 s under load is twice the 1.75 s of 2,
but was not reproduced.

The checker had three errors of its own. It expected 503 for a sequence gap, where the API documents 409. It left its last loader
running. Its paused nodes got SIGHUP when the calling shell exited.

## Runs

One shared 32-core machine, with load averages of 16 to 200; 5 workers and 3 or 5 coordinators; data in tmpfs.

| Code | Seeds | Faults | Acknowledged batches | Answers checked | Longest stall | Violations |
|---|---|---|---|---|---|---|
| Before the fixes | 1 to 6 | 72 | 59,893 | 13,339 | 2.6 s | none |
| Before the fixes | 11 to 16 | 234 | 202,319 | 38,782 | over 5 s | 1 and 2, twice each |
| Fixes 1 and 2 | 11, 12, 14, 16 again | 156 | 144,259 | 24,113 | 2.6 s | none |
| Fixes 1 and 2 | 21 to 24 | 164 | 144,031 | 23,084 | 2.1 s | none |
| Fixes 1 to 4 | 31 to 34 | 164 | 143,729 | 23,188 | 2.6 s | none |
| All fixes; data on ext4 | 41 to 44 | 40 | 27,379 | 6,608 | 1.4 s | none |

The runs of 12 faults found nothing; 1 and 2 appeared in the runs of 39. The longest stalls in seeds 21 to 34, which include
up to 0.2 s between probes, were 0.4 s for a killed worker, 2.0 s for a paused or isolated one, 1.4 s for a killed, paused or isolated
leader, and 2.6 s for a leader that accepted no connections but could still open them. No Zipfian query sent over 0.18% of the raw bytes.

Ten virtual machines: 3 coordinators and 6 workers with 2 cores each, and the recorder. Stalls were computed from the probes and the times of the faults.

| Code | Faults under load | Acknowledged batches | Answers checked | Violations |
|---|---|---|---|---|
| Fixes 1 and 2 | Power loss of a worker, a coordinator, and twice all nine; partitions, one-way too; a pause; a worker and a coordinator destroyed and replaced | 16,947 | 3,647 | none |
| Fixes 1 and 2 | Slow disks; one-way partitions; a pause; loss, duplication and reordering; power loss of all workers, all coordinators, and four times all nine, once with two disks wiped | 11,927 | 1,912 | 3 and 4 |
| Fixes 1 to 4 | Eight slow disks in turn; power loss of all nine, twice, once with two disks wiped | 10,943 | 1,768 | 5 |
| All fixes | The same | 11,011 | 1,791 | none |

## Second review

Another reviewer listed the promises again from the user documentation, before reading the checker, and compared the two.

| Promise that no history covered | Added |
|---|---|
| A receipt describes its query, survives once it has been shown, and verifies later | A client that looks up new and old receipts, the rule `receipt`, and `receipt verify` after the last fault |
| The PostgreSQL port gives the same answers and errors | The readers send a third of their queries there, through a client of the simple protocol |
| Following survives copytruncate and compression | Half of the rotations copy and truncate, and older files are gzipped |
| A worker never answers from a file that was changed under it | Three faults that corrupt, truncate and delete the files of a running worker, between queries |

Reading the store for the last of these found a wrong answer. A merge verified its inputs and then read them from their mappings. A write
to an input's file in between entered the output under a valid checksum, so no scrub could find it. The merge now checks its inputs' sizes and
modification times afterwards. `TestWriteDuringMergeIsDetected` writes after each such check in turn, and read a changed value without the fix.
The same race in a query remains, as a documented limit. It affects the queries in progress, and nothing stored.

| Commit | Seeds | Faults | Acknowledged batches | Answers checked | Receipts checked | Longest stall | Violations |
|---|---|---|---|---|---|---|---|
| 0f4d521, before the additions | 71 to 74 | 164 | 144,877 | 21,390 | | 2.8 s | none |
| eb40700 | 75 to 78 | 176 | 161,693 | 25,854 | 5,944 | 2.1 s | none |
| eb40700, only damage under running workers | 83 | 36 | 44,472 | 7,308 | 1,803 | 0.6 s | none |
| 7e766a3 | 91 to 94 | 176 | 164,930 | 27,053 | 6,100 | 2.2 s | none |
| 631737e | 101 to 104 | 176 | 157,157 | 24,573 | 5,644 | 2.6 s | none |

The load average was about 95 during the first two rows. The 2.8 s, for a leader whose packets were lost, is close to the limit of 3 s.

Two runs of 200 s on the ten virtual machines each had power losses of a worker, a coordinator and twice all nine, once with two disks wiped;
a partition and a one-way partition; pauses; and disks at 10 IOPS.

| Commit | Seed | Destroyed and replaced | Acknowledged batches | Answers checked | Receipts checked | Longest stall after one failure | Violations |
|---|---|---|---|---|---|---|---|
| 7e766a3 | 401 | a worker | 18,737 | 4,344 | 1,006 | 2.6 s | none |
| 631737e | 402 | a coordinator | 20,759 | 3,677 | 837 | 2.3 s | none |

When a coordinator and two workers were cut off together, a worker on the majority's side stalled for 3.3 s. The 3 s cover one failed node only.

## Third review

At df4efbb, by a model that had not written the code. It covers the leases, the task lists, admission, the manifest index, the lookup table and hashed numbers without ordinals.

| Machine | Seeds | Faults | Acknowledged batches | Answers checked | Receipts checked | Longest stall | Violations |
|---|---|---|---|---|---|---|---|
| 32 shared cores, load average about 95 | 171 to 173 | 132 | 118,718 | 18,504 | 4,536 | 2.0 s | none |
| 8 cores for four seeds at once; 174 and 175 without partitions and full disks | 174 to 177 | 176 | 144,476 | 17,377 | 5,191 | 2.3 s | none |
| 8 cores for each seed | 178, 179 | 88 | 82,775 | 13,676 | 2,998 | 1.7 s | none |
| Ten virtual machines, 200 s | 403 | 11 | 20,152 | 4,087 | 938 | not computed | none |

The last run had power losses of a worker, a coordinator and twice all nine, once with two disks wiped; a partition and a one-way partition; two pauses; and three disks at 10 IOPS.
No Zipfian query sent over 0.21% of the raw bytes.

### Large segments

A separate program compared local clusters with a direct computation: 3 to 20 workers, 1.7 to 11.4 million records, 363 to 2,420 extents, and about 550,000 records in each worker's largest extent.
The columns were hashed numbers and texts with NULLs and the extreme `int64` values. The queries were modes, top-k, percentiles, minimums and maximums, with filters of 1, 40, 90 and 100%, windows,
retractions and old snapshots. All 6,635 answers of seeds 1 to 5 were right. A coverage build showed that seed 1 ran every statement of the lookup table's search, the task lists and the hashed histograms.

Seeds 2 to 4 then overwrote 1 byte to 512 KiB of one worker's segment files 319 times, and restored the bytes within 30 ms. All 24,671 queries during and after that were answered correctly.
Seed 1 chose among all workers and damaged both copies of an extent: 546 answers were right, and 68 queries failed with `shard_unavailable`.

### Found at df4efbb

| # | Symptom | Cause | Reproduction |
|---|---|---|---|
| 6 | **A wrong answer with status 200**, a sum of 383,693,392 for 383,691,935, still 7 s after the write had ended. No damage was reported. 9ca13c8 does the same. | Linux sets the modification time when a `write` begins. A query verified the file before the changed bytes arrived, and recorded the final stamp as verified. | While queries run, rewrite a segment file of 21 MB in one `write`, with 10 KB zeroed near its end. It failed at once when the write took 0.7 s, and in none of 20 tries when it took 3 to 14 ms. |
| 7 | A worker exited 5 times in the 319 overwrites. The other copy answered. | A scan panics on changed bytes before its lease is validated. The handler recovers its own goroutine, but not those of `runParallel`. | The overwrites above, with 2 threads per worker. |

Each segment file now holds a descriptor. With a limit of 256, writes failed with `disk_unavailable` at 237 files per worker, and queries stayed right, also after a restart. 9ca13c8 had no such limit.
No descriptor of a segment remained after a drain or `DROP TABLE`. The retraction of a load gave the right sum.

## Fourth review

At 2a5e435, by a model that had not written the code, after the fixes for 6, 7 and simulation seed 519,204.

| Machine | Seeds | Faults | Acknowledged batches | Answers checked | Receipts checked | Longest stall | Violations |
|---|---|---|---|---|---|---|---|
| 8 cores for each seed, every fault | 181, 182 | 88 | 83,458 | 14,092 | 3,197 | 2.5 s | none |
| Ten virtual machines, 200 s | 404 | 11 | 19,349 | 3,850 | 925 | not computed | none |

The second row had power losses of two workers in turn, a coordinator and twice all nine, once with two disks wiped; a partition and a one-way partition; two pauses; and two disks at 10 IOPS.
Its first start recorded nothing, because `shardstat init` had not been run. No Zipfian query sent over 0.13% of the raw bytes. Seed 183 was checked later, and is not in the table: 44 faults, 42,408 acknowledged batches, 6,876 answers, 1,586 receipts, a longest stall of 1.5 s, and no violation.

| Local run | Result |
|---|---|
| The slow write of finding 6, 8 times, 0.4 to 0.7 s each | The sum was right each time. |
| The overwrites of finding 7, seeds 4 and 6, 3 workers | 162 overwrites, and all 25,929 answers were right. No worker exited. Handlers recovered 4 panics, at least one from `runParallel`. |
| A `touch` of every segment file on both of 2 workers, 99 times under load | All 17,663 queries were right, the slowest after 2.5 s. Every extent returned to two copies, and no descriptor leaked. |
| The same with the other worker down | The right answer after 1.4 s, from the rewritten files, and again after a restart. |
| 450 extents, then a restart, the retraction of a load, a drain and `DROP TABLE` | The counts and sums were right, and no segment file or descriptor remained. |

The changed `TestWriteToMappedSegmentIsDetected` keeps every check against a wrong answer. A touched or restored file must now fail until `Restore`, where it had to be readable at once.
With `TestWriteDuringMergeIsDetected`, it fails for each of six mutants: no comparison of stamps, no validation of the lease, no check after a merge, a new verification in place of damage,
no rewrite of the worker's own files, and their use without a copy.

### Found at 2a5e435

| # | Symptom | Cause | Reproduction |
|---|---|---|---|
| 8 | **The wrong sum of finding 6, with status 200**, still 10 s after the write had ended. No damage was reported. [Storage](../docs/internals/storage.md#limits) lists this case as a limit. | A worker that starts during the write records the final stamp, and verifies the file before the changed bytes arrive. | Kill the worker, begin the write of finding 6, and start the worker 30 ms later. It failed at the first attempt in 3 of 3 clusters. |

## Fifth review

At a941d51, by a model that had not written the code, after the fix for 8.

| Machine | Seeds | Faults | Acknowledged batches | Answers checked | Receipts checked | Longest stall | Violations |
|---|---|---|---|---|---|---|---|
| 8 cores for each seed, every fault | 191, 192 | 88 | 82,366 | 13,125 | 2,966 | 2.2 s | none |
| Ten virtual machines, 200 s | 405 | 11 | 19,625 | 3,788 | 916 | not computed | none |

The second row had power losses of two workers in turn, a coordinator and twice all nine, once with two disks wiped; a partition and a one-way partition; two pauses; and two disks at 10 IOPS.
No worker reported damage in it. No Zipfian query sent over 0.06% of the raw bytes.

| Local run, on ext4 | Result |
|---|---|
| The start during a slow write of finding 8, 12 times as root and 4 times as an ordinary user | The sum was right each time. 2a5e435 failed at the first attempt. |
| The same, with a file that the unprivileged worker can read but does not own | The wrong sum at the first attempt. [Storage](../docs/internals/storage.md#limits) lists this limit. |
| The slow write of finding 6, 8 times | The sum was right each time. |
| 48 restarts of 3 workers with 600 segment files: half as root, half after `SIGKILL`, and 36 while `tar`, `cp` or another reader had the files open | No damage was reported, no file was replaced, and all 4,800 answers were right. |
| A start with all 600 files open for writing, as root and as an ordinary user | Every file was replaced. All 400 answers were right, before and after writes to the old files. |

### Found at a941d51

| # | Symptom | Cause | Reproduction |
|---|---|---|---|
| 9 | **The wrong sum of finding 6, with status 200**, still 10 s after the write had ended. The new file was not reported as damaged. 2a5e435 does the same. | `writePart` renames its file and syncs the directory before it maps the file and records the stamp, and it does not probe for a writer. A write that begins in between has set its final stamp already. Compaction uses `writePart` too, but was not tried. | `touch` the segment file and run a query, so that a repair replaces the file. Begin the write of finding 6 as soon as the name has a new inode. It failed at the first attempt in 3 of 3 clusters. |

## Sixth review

At 459a468, by a model that had not written the code, after the fix for 9. It found no violation.

| Machine | Seeds | Faults | Acknowledged batches | Answers checked | Receipts checked | Longest stall | Violations |
|---|---|---|---|---|---|---|---|
| 8 cores, every fault | 201 | 44 | 41,530 | 7,198 | 1,671 | 1.7 s | none |
| Ten virtual machines, 200 s | 406 | 9 | 19,035 | 3,578 | 883 | not computed | none |

The second row had power losses of two workers in turn, a coordinator and twice all nine, once with two disks wiped; a partition and a one-way partition; and two pauses. It had no slow disks.
No worker reported damage in it. No Zipfian query sent over 0.04% of the raw bytes. Both runs had three coordinators.

| Slow write of 0.6 to 1.5 s, as root on ext4 | 459a468 | a941d51 |
|---|---|---|
| After a repair's rename (finding 9) | 18 of 18 sums right, in 3 clusters | wrong at the first attempt |
| After a compaction's rename, not tried before | 4 of 4 right | 3 of 4 wrong |
| During a worker's start (finding 8) | 12 of 12 right, in 3 clusters | not repeated |
| Under queries (finding 6) | 8 of 8 right | not repeated |

## Seventh review

At cba5b69, by a model that had not written the code. It covers the Rice codec, the merge in counters, copies between drivers, and the ping allowance of an exchange.
It found no wrong answer and no lost batch. It ended at findings 10 and 11, so the sample of large top-k queries is small.

| Promise | Checked by |
|---|---|
| Durable acknowledgement, repair, receipts, writes within 3 s, under 1% of the bytes | The histories |
| A snapshot holds each acknowledged batch once, omits retracted and expired ones, and replays on any coordinator | The histories; many extents |
| A failed copy between drivers changes no answer | Many extents |
| Exact ties and sums beyond 64 bits, with every kernel, while a driver, relay or verifier fails | Large top-k |
| `shard_unavailable` means missing data, and `timeout` a query that needs longer | Large top-k: **violated** |

| Machine | Seeds | Faults | Acknowledged batches | Answers checked | Receipts checked | Longest stall | Violations |
|---|---|---|---|---|---|---|---|
| 12 cores for both seeds, every fault | 211, 212 | 88 | 81,549 | 13,365 | 3,063 | 2.1 s | none |
| Ten virtual machines, 200 s | 407 | 9 | 19,244 | 3,800 | 891 | not computed | none |

The second row had the sixth review's kinds of faults. No Zipfian query sent over 0.15% of the raw bytes.

### Large top-k

A separate program compared modes and top-k with a direct computation on 8 million records, with near-uniform and mildly skewed keys. Totals were near 2^8, 2^32 and 2^64, beyond that, and negative.
For 150 s it killed or paused one worker at a time, whose goroutine dump had just shown a driver, a relay or a verifier. The load average was 58 to 93, and the query timeout 60 s.

| Kernels | Workers | Faults | Right answers | With buckets through verifiers | Of those, during a fault | Wrong answers | `shard_unavailable` |
|---|---|---|---|---|---|---|---|
| AVX-512 | 12 | 40 | 57 | 37 | 20 | 0 | 3 |
| AVX2 | 9 | 32 | 36 | 8 | 4 | 0 | 4 |
| `purego` | 9 | 33 | 26 | 9 | 3 | 0 | 3 |
| Those three and `cpu.avx2=off`, mixed | 16 | 34 | 30 | 21 | 9 | 0 | 3 |

All 13 errors came at the timeout, on sums of negative values or of the whole `int64` range.
One worker of the last row ended without a message when the calling shell exited. A stopped `sleep` got SIGHUP at such an exit, so that is the likely cause; the worker's exit status was not recorded.

### Many extents

A table started with 2,400 extents on 9 workers, and had 4,358 batches in all. In 150 s, 250 were retracted and 800 expired, during 78 kills and pauses of one or two workers, mostly drivers, or of a coordinator.
All 1,245 listings of a snapshot and 1,218 queries on those snapshots were right, and no query took over 2.7 s. A coverage build counted 90 copies: 21 failed at the source, and 8 at the driver.
The program wrongly flagged 10 `catalog_unavailable` responses of the restarting coordinator, which the API documents.

### Found at cba5b69

Without any fault, cba5b69 and 9ca447d both answered a top-1,000 of negative sums with `shard_unavailable` after 60 s, on the loaded machine.

| # | Symptom | Cause | Reproduction |
|---|---|---|---|
| 10 | A slow query on a healthy cluster fails with 503, "no copy of shards [w0] answered before the timeout". The [API](../docs/reference/http-api.md#errors) has 504 `timeout` for a query that needs longer, and advises another node after a 503. | At its deadline, `gather` abandons the children that are still running and reports their extents as missing. | The query of 11 with `"timeout_ms": 1000`: 3 of 3 attempts. |
| 11 | A top-k of negative sums takes 15 to 26 s on 8 million records. The answer is right. | The same six `ties` rounds run three times before the shuffle. They took 22 of the 26 s, and each was hedged. | `ingest` one file with `k` uniform below 10^6 and `v` from -1,000 to -1. Run `EXPLAIN ANALYZE SELECT k, sum(v) FROM t GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 3`. |

### Changed tests

| Change | As strict as before? |
|---|---|
| `RunInBubble`, and the added CI step | Nearly: no bubble has both the race detector and several threads. Without the mutexes of `dispatch/drivers.go`, the simulation reported 4 races. |
| `minTransferEntries = 4` in the simulation's overlay | Yes. No check changed, and plain `go test` still uses 512. |
| `TestDriverReceivesOnlyTheDaysThatQueriesRead` | Yes. Its data changed and its assertions did not. It fails if the coordinator ignores the window. |
| The Rice tests | Stricter: exact bytes, malformed input, and every kernel. |
| The bucket merge test | Stricter at the counters' limits. It draws `maxGap` and `maxExcess` per seed, where the old one drew them per list. Both detect a counter width taken from the first list, and the old one passes on the new code. |

Without the mutex of `driver.viewCache`, `-race` reported nothing in `internal/query/driver`, `internal/query/dispatch` or the simulation: 4 runs of that on one thread, and 3 on 20.

## Eighth review

At 3986aee, by a model that had not written the code. It covers the fixes of findings 10 and 11, the repeated call to a failed replica, and the bounded wait in `FetchDirectory`.
It found no wrong answer, lost batch, hang or unexpected exit. Findings 10 and 11 are fixed, and 12 and 13 are new. The local checks shared 32 cores, at a load average of 42 and 69 in two readings.

| Promise | Checked by |
|---|---|
| Durable acknowledgement, snapshots, repair, receipts, writes within 3 s, under 1% of the bytes | The histories |
| Exact answers with every kernel, while a driver, relay or verifier fails | Near-uniform top-k |
| Exact sums that are not positive; `timeout` for a slow query on a healthy cluster | Findings 10 and 11 |
| No partial answer, and no repeated task counted twice | Both copies unreachable |
| A failed replica is asked again every second while the other is silent | Both copies unreachable: **violated** (12) |
| An outage fails with `shard_unavailable` | Both copies unreachable: **violated** (13) |

| Machine | Seeds | Faults | Acknowledged batches | Answers checked | Receipts checked | Longest stall | Violations |
|---|---|---|---|---|---|---|---|
| 32 shared cores, every fault | 221, 222 | 88 | 72,204 | 10,787 | 2,707 | 1.9 s | none |
| Ten virtual machines, 200 s | 408 | 9 | 17,524 | 3,740 | 893 | not computed | none |

The second row had the sixth review's kinds of faults. No Zipfian query sent over 0.05% of the raw bytes.

### Near-uniform top-k

A separate program compared modes and top-k, by count and by two positive sums, with a direct computation on 8 million records with keys uniform below 10^6.
For 240 s it killed or paused one of 12 workers at a time, whose goroutine dump had just shown a driver, a relay or any role of an exchange.
Every query had a round of buckets through verifiers. None failed, and none took over 3.6 s.

| Kernels | Faults | Right answers | Of those, a fault began during the query | Wrong answers |
|---|---|---|---|---|
| AVX-512 | 99 | 1,269 | 198 | 0 |
| AVX2 | 100 | 1,406 | 200 | 0 |
| `purego` | 103 | 953 | 206 | 0 |

### Findings 10 and 11

A top-k of negative sums on those records had one `ties` round and then the shuffle. It took 7 to 11 s on 4 workers with one shard, and 4 to 6 s on 12 with a shard each; all 8 answers were right.
So were 144 answers on 5 to 150,000 integer or text keys, with zero and null sums, ties, and sums below -2^63.

With timeouts of 100 ms to 2 s, 79 of 80 such queries failed with 504 `timeout`. One with 200 ms named a healthy shard, which [architecture.md](../docs/internals/query-execution.md#failures-during-a-query) allows.

### Both copies unreachable

Both workers of a shard were killed, paused, or one of each, before a query on 4, 12 or 16 workers. All 72 queries during an outage failed with `shard_unavailable`.
In 48 more, one worker returned after 2 s of the 12 s timeout. 41 were answered within 3.1 s, and the other 7 are finding 12. All 45 answers were right.
A message can name only some of the unavailable shards, such as 8 of 20.

| # | Symptom | Cause | Reproduction |
|---|---|---|---|
| 12 | A killed replica restarts while the other is paused, and is not asked again until the deadline. Of 12 such queries, 3 failed with `shard_unavailable`, and 4 were answered after 11.8 s or more. | If the first attempt fails before the second has started, `failAttempt` starts the second and returns without scheduling a repetition. | Swap the workers in `TestRestartedReplicaAnswersWhileTheOtherIsSilent`: crash and restart w1, and pause w2. It failed 3 of 3 runs. |
| 13 | An outage that begins during a query, with at least one copy paused, fails with 504 `timeout` and names no shard: 10 of 27 failed queries with a 2 s timeout, and 4 of 12 with 30 s. cba5b69 named the shards in 15 of 15. | The driver reports healthy extents as missing too: 72 to 216 in a build with logging, of which 18 were unavailable. `selectUnreachable` probes only the first 32. The next try reports 18, but `hasProbed` discards that. | Load the 8 million records into 18 shards on each of 12 workers, in worker order. Run a top-10 by count, and within 120 ms pause both replicas of the last shards. |

### Changed tests

No test became less strict. The bucket merge test has twice the seeds, and draws its limits per list on half of them. The other changes only add tests.
Without the mutex of `driver.viewCache`, `-race` now fails in `internal/query/driver`. No test was added for the bounded wait in `FetchDirectory`, and this review only read it.

## Ninth review

At dfbe650, by a model that had not written the code. Findings 12 and 13 are fixed. **Seed 231 failed** with one `error-code` violation, finding 14, and was not run again.
It found no wrong answer, lost batch or hang. The local checks shared 32 cores, at a load average of up to 45 in three readings.

| Machine | Seeds | Faults | Acknowledged batches | Answers checked | Receipts checked | Longest stall | Violations |
|---|---|---|---|---|---|---|---|
| 32 shared cores, every fault | 231 | 44 | 38,547 | 6,035 | 1,480 | 2.2 s | one `error-code` (14) |
| Ten virtual machines, 200 s | 409 | 9 | 19,477 | 3,933 | 900 | not computed | none |

The second row had the sixth review's kinds of faults. No Zipfian query sent over 0.05% of the raw bytes.

| # | Symptom | Cause | Reproduction |
|---|---|---|---|
| 14 | 1.2 s into a network split, a worker refused a valid batch with 409 `sequence_gap`: "producer sequence is 3516; expected 3512". Other workers had already acknowledged 3512 to 3515. A retry on another worker 22 ms later was stored. | From the code and logs, not from a test: `checkBatches` uses `readLocal`, so a deposed leader answers from stale state, and `applyVerdicts` returns its gap to the client. The refusal came 0.28 s after an election, and 35 ms before the old leader stepped down. dfbe650 did not change this code. | Seen once, in `test/history/soak.sh 231 231 1 -fault-count 44`. |

| Check on real processes | Result |
|---|---|
| Finding 12: one of two failed replicas returns after 2 s, on 4, 12 and 16 workers | 48 of 48 answers right, within 3.1 s |
| Both copies fail before the query | 72 of 72 `shard_unavailable` |
| Finding 13: both fail within 120 ms of its start | All 68 failures with a 2 s timeout, and all 8 with 30 s, named the expected shards. One more query was answered rightly. |
| Both fail once a relay runs or the query has ended; in half of the cases one returns | 113 right answers, and 5 failures that named the expected shards |
| Slow query on a healthy cluster, timeouts of 200 ms to 2 s | 64 of 64 `timeout` |
| The same with 100 ms | 10 of 16 `timeout`; 6 named healthy shards, which [architecture.md](../docs/internals/query-execution.md#failures-during-a-query) allows |
| The same on 12 workers, alternating with 3986aee, 22 queries each at 100 ms, 200 ms and 1 s | 8, 2 and 0 gave status 503, against 9, 3 and 0 before |

Reading the change showed no double counting or hang: a child accepts one attempt, and repetitions and pings end with their context. No test became less strict.
Reverting `gather.go` or `probe.go` fails a test. Reverting `root.go` fails none in `collective`, `dispatch` or `driver`. The limit of 64 pinged workers was not tried on real processes.

The author then [fixed finding 14](catalog-link.md#refusals-need-the-latest-state), after which seed 231 had no violation, and added tests for `root.go` and for the bounded wait in `FetchDirectory`.
The fix of finding 11 took its query from 14.6 to 3.6 s.

## Tenth review

At cd76060, by a model that had not written the code. It covers the fix of finding 14, the directory cache, the sampled threshold, the small sweep and the leaders kept through a sweep.
It found no violation. The local checks shared 32 cores, at load averages of 61 to 247 in three readings.

| Promise | Checked by |
|---|---|
| Durable acknowledgement, one copy per identity, no false refusal, repair, restart after a power loss | The histories; the simulation |
| Fixed snapshots, no partial answer, receipts, under 1% of the bytes | The histories |
| Following, retraction, retention and pins | The histories |
| Drain, overload, writes within 3 s | The local histories |
| Exact modes and top-k under each plan, while a worker fails | The comparison below |

| Machine | Seeds | Faults | Acknowledged batches | Answers checked | Receipts checked | Longest stall | Violations |
|---|---|---|---|---|---|---|---|
| 32 shared cores, every fault | 241, 242 | 88 | 82,651 | 12,880 | 3,054 | 2.1 s | none |
| Ten virtual machines, 200 s | 410 | 11 | 16,871 | 3,128 | 725 | not computed | none |
| Simulation | 8,000,000 to 8,002,999 | 31,662 | 167,588 | 60,880 | | | none |

The second row had power losses of a worker, a coordinator and twice all nine; three partitions and two one-way partitions; and two pauses. No disk was wiped or slow.
No Zipfian query sent over 0.05% of the raw bytes.

A separate program compared modes and top-k with a direct computation, on 16, 32 and 64 workers with 5, 3 and 4 million records. The 32 had uneven shards.
It drew k from 1 to 5,000, and selections from 10,000 records to the whole table. Keys were integers and texts: distinct, tied, uniform or weakly skewed.
Totals were counts, and sums that were positive, negative, zero, NULL or beyond 64 bits. For half of the time it killed or paused one random worker at a time, 179 times in all.
No query failed, and the slowest took 17 s. With some records withheld from the cluster, the program flagged 53 of 137 answers.

| Rounds in `round_details` | Answers, all right | Of those, while a worker was down or paused |
|---|---|---|
| Any | 2,173 | 806 |
| `threshold sample` | 511 | 197 |
| The same, followed by `threshold` | 101 | 40 |
| `N-bit buckets` without a pilot | 214 | 97 |
| The same, but followed by a pilot and a full sweep | 37 | 7 |
| `verify`, then a pilot and a sweep | 418 | 141 |

Reading the changes showed no wrong answer, hang or unbounded memory. `TestSearchMatchesNaiveTwin` also passed 40,000 new seeds, with up to 5,000 records.
No assertion became less strict. The small sweep takes some of that test's cases from the full sweep, so its 1,200 seeds reach `Update` 91 times instead of 119.

| Mutant | Result |
|---|---|
| No barrier before a refusal; a residual that ignores `MinUpperBound`; a small sweep's residual 1 too low; wrong leaders kept | Each fails a test. |
| The threshold's residual is `MinUpperBound-2` instead of `MinUpperBound-1` | **Not detected** in `topk`, `driver` or `dispatch`. It gave a wrong answer at the 1,581st of the new seeds. |
| `sweepIfSmall` runs although buckets were verified at another width | **Not detected** in `topk`, nor by 20,000 of the new seeds. |

## Eleventh review

At df51f95, by a model that had not written the code. It covers the maximum stride of an aggregator's sample, and the filtered count on a hashed `bigint` column.
It found no violation. On the 32 local cores, CPU steal averaged 49% during the faults of the histories (64% at most), and 17% during the comparison.

| Promise | Checked by |
|---|---|
| Durable acknowledgement, one copy per identity, fixed snapshots, no partial answer, repair | The histories; the simulation |
| Following, retraction of batches, retention, pins, receipts, under 1% of the bytes | The histories |
| Drain, overload, writes within 3 s | The local histories |
| Exact percentiles through aggregators, which five or six workers do not use | The comparison below |
| Retraction of loads, removal of a drained worker, a pin that blocks `DROP TABLE`, keys kept for 7 days and receipts for 400, the daily scrub | Not by the history checker |

| Machine | Seeds | Faults | Acknowledged batches | Answers checked | Receipts checked | Longest stall | Violations |
|---|---|---|---|---|---|---|---|
| 32 shared cores, every fault | 251, 252 | 88 | 63,023 | 10,821 | 2,822 | 1.6 s | none |
| Ten virtual machines, 200 s | 411 | 11 | 16,751 | 3,157 | 768 | not computed | none |
| Simulation | 11,000,000 to 11,001,999 | 21,060 | 108,227 | 39,837 | | | none |

The second row had power losses of a worker, a coordinator, all six workers and twice all nine; two partitions and two one-way partitions; and two pauses.
No Zipfian query sent over 0.051% of the raw bytes. In the first row, 128 more answers stayed unchecked, because their snapshots had expired.

A separate program compared percentiles with a direct computation: 1 to 24 per query, with fractions from 0 to 1, in both directions. Columns were hashed `bigint` with NULLs and duplicates,
doubles with NaN, timestamps and texts, and each type also had ranges that are disjoint per shard. Filters were absent, windows, or selected from 0.001% to 99.99% of the rows.
For half of the time, one random worker was killed or paused, 109 times in all. No query failed, and the slowest took 0.84 s.
With one record in 100,000 withheld from the cluster, the program flagged 158 of 361 answers.

| Workers | Records | Answers, all right | Of those, while a worker was down or paused | Most rounds for one column |
|---|---|---|---|---|
| 32 | 4 million | 6,945 | 2,866 | 4 |
| 64, uneven shards | 5 million | 5,411 | 2,694 | 3 |
| 100 | 6 million | 4,292 | 2,697 | 5 |

The same 5,604 queries on 100 workers reported 1.1% more bytes than at cd76060, in one run each. A single percentile reported at most 0.11% of the raw bytes.
Twelve percentiles of a text column that is disjoint per shard, filtered to at most nine shards, reported 1.9 MB on average, but **up to 60 MB, or 9% of the raw bytes**.
Of 3,215 such queries, 179 exceeded 1%; at cd76060, 190 of 3,280 did, with up to 71 MB. The three largest of each commit had 5 to 9 hedges, and the 60 MB query ran with no worker down.
That column is not Zipfian, so promise 5 does not apply. The figures include the charge for abandoned subtrees; the bytes on the links were not measured.

Reading the changes showed no wrong answer, hang, panic or unbounded memory. No assertion became less strict, and both undetected mutants of the tenth review now fail a test.

| Mutant | Result |
|---|---|
| NULLs not subtracted, or those of the whole segment; three bounds off by one; no check for an empty range; no maximum stride; a limit of one sample; a downsampled fetch | Each fails a test. |
| `number < largest` in `countHashedNumbersBelow` | **Not detected** in `scan`, `operation`, `driver`, `dispatch`, `test` or `test/postgres`, nor in `scan` with the file of cd76060. In the comparison, 19 of 1,179 answers were wrong, and two more queries reached their timeout. |
| `downsample` adds no variance; aggregators do not downsample the first round | **Not detected** in `rank`, `driver` or `dispatch`. |
| `>` instead of `>=` in the cost comparison | Not detected in `scan`. For a selection with rows, it only chooses the other exact path. |

`TestHistogramOfHashedNumbersAtEveryPivot` and `TestMergeDownsamples` were added afterwards, and fail on the three mutants of the second and third rows.
One more pivot in `TestValuesEqualSortedRows`, just above a selected value, was tried first and did not detect `number < largest`.

## Twelfth review

At cc06efc, by a model that had not written the code. It covers the detection of an input's encoding from the bytes of its view.
It found no regression, and nothing stored twice. **Findings 15 to 17 are new**, and df51f95 has them too. Finding 15 stores a wrong value.

| Machine | Seeds | Faults | Acknowledged batches | Answers checked | Receipts checked | Longest stall | Violations |
|---|---|---|---|---|---|---|---|
| 32 shared cores, every fault | 261, 262 | 88 | 76,432 | 13,100 | 3,039 | 2.6 s | none |

CPU steal averaged 8% (19% at most), and the checks below ran at the same time. No Zipfian query sent over 0.053% of the raw bytes. 68 more answers stayed unchecked, because their snapshots had expired.

The real binary followed inputs of 300 records into three workers, and every stored key, count and size was compared with the input. The first 0 to 4 bytes arrived 1.6 s before the rest,
or the first four one at a time. Each text input ran with and without `--format`. Files were live, rotated, or rotated with a kill and restart of the follower.

| Promise | Input | Right |
|---|---|---|
| Encodings are recognized; each record once | Standard input and named pipes: plain, UTF-8 with a byte-order mark, gzip, zstd, pzstd, UTF-16 in both byte orders, Parquet | 180 of 180 |
| The same through rotation, compression and restarts | Files: plain, UTF-8 with a byte-order mark, gzip, zstd, pzstd | 180 of 180 |
| | Files: UTF-16 | **36 of 72** (finding 15) |
| | Live Parquet files | **4 of 6** (finding 17) |
| An unterminated last line waits | A pause inside a line: pipes and plain files | 6 of 6 |
| | The same in UTF-16 files, or between two gzip members or zstd frames | **0 of 7** (finding 15) |
| A partly written archive is tried again | Half of an archive for 3 s, or its whole magic number for 64 s | 5 of 5 |
| | Part of the magic number for 64 s | **0 of 4** (finding 16) |
| A pipe is followed to its end | `gzip -c FILE \| shardstat ingest --follow -` 2,000 times, and 500 times with zstd | 2,500 of 2,500 |

df51f95 also passed the last row 2,500 times, so only `TestViewIgnoresMagicBytesBeyondItsSize` shows the fix: it fails there and passes at cc06efc. No assertion became less strict.
In the second row, 24 cases were run again, because the check had added a byte-order mark only to the rotated copy, which makes it a different file.

| # | Symptom | Cause | Reproduction |
|---|---|---|---|
| 15 | **A follower stores a partly written line**: `response_bytes` is 100 for 100150. When the line is continued, the follower exits, and loading the file again fails and asks for a retraction. A partial line that does not parse ends the follower at once. In 4 restarts after that, it left out the rotated file as "rotated before this follower's first commit"; `ingest` without `--follow` loaded it in the one case tried. | `isFinished` and `describeRotatedFile` treat every view that is not plain text as final, even of the live file. Truncated UTF-16 gives no decoding error, nor does an archive that ends between members or frames. | Follow a UTF-16 file with a byte-order mark that ends in `"GET /a HTTP/1.1" 200 100`, and append `150\n` 2 s later. Or append the two parts as gzip members or zstd frames. |
| 16 | A rotated file with only part of its magic number is read as text, and the follower exits. With `--format combined --on-error quarantine`, it first stores `\x1f` as a rejected record. Loading the files again stored the rest. | After a minute without a change the view is final, and `detectEncoding` calls a prefix of a magic number plain. | Write 1 byte of `access.log.1.gz`, or 3 of `access.log.1.zst`, and the rest 64 s later. |
| 17 | A partly written Parquet input ends the follower with "invalid Parquet file". Nothing is stored. | The error is not a `decodeError`. With `--format parquet`, `followPipe` also opens an empty view, which counts as plain text. | Follow a file that holds only `PAR1`, or delay a pipe by 1.5 s with `--format parquet`. |

## Thirteenth review

At ad6de60, by a model that had not written the code. It covers finishing an encoded file by the rules of a plain one, and identifying it again when it changes.
Finding 15 is fixed. **Findings 18 to 20 are new.** Finding 18 stores records twice, where cc06efc exited. Finding 19 stores a wrong value, and cc06efc has it too.

| Machine | Seeds | Faults | Acknowledged batches | Answers checked | Receipts checked | Longest stall | Violations |
|---|---|---|---|---|---|---|---|
| 32 shared cores, every fault | 271, 272 | 88 | 76,982 | 13,444 | 3,050 | 1.9 s | none |

CPU steal averaged 9% (25% at most), and the checks below ran at the same time. No Zipfian query sent over 0.032% of the raw bytes. 51 more answers stayed unchecked, because their snapshots had expired.

The real binary loaded access logs into three workers, and every stored key, count and size was compared with the input. The encoded inputs were UTF-16 in both byte orders, gzip members and zstd frames.

| Promise | Input | Right | At cc06efc |
|---|---|---|---|
| An unterminated last line waits | Encoded files cut in a number, in the request, inside CRLF, or one byte into a code unit, member or frame; live or rotated, with and without a follower restart | 64 of 64 | 0 of 4 |
| | `ingest` without `--follow` of an encoded file that is continued after 0.3 s | 4 of 4 | 0 of 4 |
| It counts once the writer has moved on, or after a minute | Rotated encoded files | 8 of 8 | not run |
| Each record once through copytruncate | Encoded files refilled shorter or longer: at once, after 2.5 s, or while the follower is down | 36 of 36 | 0 of 4 |
| | 12 rotations of an encoded file that grows every 0.1 s | 4 of 4 | 0 of 4 |
| | Encoded files rotated while the coordinators are paused | **4 of 16** (finding 18) | 0 of 16 |
| | The same with plain files | 4 of 4 | 4 of 4 |
| Each record once through compression | logrotate with gzip and zstd, rename and copytruncate, with and without `delaycompress` and restarts | 16 of 16 | not run |

In 8 cases of the first row, the archive ended inside a member or frame. The check expected the 150 earlier records during the pause, but the follower reported the truncation and stored them only once the archive was complete.
If the writer of a UTF-16 file writes no new byte-order mark after copytruncate, the follower exits and `ingest` refuses the file (2 of 2). Their message is about a CSV header and does not name the encoding.
No assertion became less strict: the change only adds tests. Three of the four fail at cc06efc.

| # | Symptom | Cause | Reproduction |
|---|---|---|---|
| 18 | **A follower stores records twice** and keeps running. It reports only "begins like load … and then differs". | `identify` reads the head, calls the coordinators, and then reads the content again. After a rewrite in between, the new content is stored under the old fingerprint, and at the next poll under its own. `readMore` compares the head of a plain file only. An encoded file now passes through this interval at every change. | Follow an encoded file of 100 records. Send SIGSTOP to the coordinators and append 10 records. After 1.5 s, copy the file to `.1`, truncate it and write 40 new records, then send SIGCONT. All 40 were stored twice, in 8 of 8 cases. With 200 new records, 108 were stored twice in 4 of 4 UTF-16 cases, and none in 4 compressed ones. |
| 19 | **`ingest` stores part of a line and exits with 0**: `response_bytes` is 3125 for 312519. Loading the rotated copy then fails and asks for a retraction. | A UTF-16 file that is truncated during the read ends without an error, and its view is final. `readMore` compares the length of a plain file only. | Run `ingest --on-error quarantine` on a UTF-16 file of a million records, and truncate it after 0.3 s. Of 4 runs, 1 stored a wrong value and 3 quarantined a record; the copy failed to load in all 4. cc06efc gave the same counts. A plain file gave "truncated or rewritten", and its copy completed the load. |
| 20 | A rotated file without any line terminator, older than the follower's first commit, is loaded after a minute instead of being named and left out. cc06efc did so for a plain file, but left out an archive. | `describeRotatedFile` finds no record in a view that is not final, so the file never counts as history. | Write a JSON array on one line without a terminator to `access.log.1.gz`, and start a follower. Its 50 records were absent after 8 s and stored after 66 s. |

## Fourteenth review

At 5b60c2f, by a model that had not written the code. It covers the check for a rewrite at every read of an encoded file.
Findings 18 and 19 are fixed, and there is no new finding. Findings 16, 17 and 20 remain as documented limits and were not run again.

| Machine | Seeds | Faults | Acknowledged batches | Answers checked | Receipts checked | Longest stall | Violations |
|---|---|---|---|---|---|---|---|
| 32 shared cores, every fault | 281, 282 | 88 | 79,898 | 13,517 | 3,084 | 2.6 s | none |

CPU steal averaged 4% (20% at most), and the checks below ran at the same time. No Zipfian query sent over 0.034% of the raw bytes. 53 more answers stayed unchecked, because their snapshots had expired.

The real binary loaded access logs into one coordinator and three workers, and every stored key, count and size was compared with the input. The encoded inputs were UTF-16 in both byte orders, gzip members and zstd frames.

| Promise | Input | Right | At ad6de60 |
|---|---|---|---|
| Each record once through copytruncate | Encoded files rotated while the coordinator is paused, and refilled with 0, 40, 110 or 200 records (finding 18) | 16 of 16 | 6 of 16 |
| | The same with plain files | 4 of 4 | 4 of 4 |
| | The same, refilled in another encoding | 24 of 24 | not run |
| | 20 rotations of an encoded file that grows every 0.1 s | 8 of 8 | not run |
| An interrupted load can be completed | `ingest` of 500,000 encoded records, truncated during the read, then of the copy (finding 19) | 12 of 12 | 0 of 2 (UTF-16) |
| | An encoded file rewritten 0.3 s after `ingest` starts, then loaded again with its copy | 12 of 12 | not run |
| An unterminated last line waits | Encoded files cut in a number or in the request, live or rotated (finding 15) | 16 of 16 | not run |
| Each record once through compression | logrotate with gzip and zstd, rename and copytruncate, with and without `delaycompress` and restarts | 16 of 16 | not run |

In the 12 cases of finding 19, `ingest` exited with 1 and "truncated or rewritten", and quarantined nothing.
When a gzip or zstd file was replaced by a longer one after 0.3 s, the first `ingest` reported "the compressed data is truncated or corrupt" instead (4 of 4); the second completed the load.
No assertion became less strict: the change only adds two tests, and both fail at ad6de60.

## Fifteenth review

By a model that had not written the code. It covers the rewrite for 0.2.0: verified pages, the new catalog, catalog time, expiry, scheduling and the loader.
The machine had 32 shared cores and a load average of 80 to 190.

### Changes to the checks since 0.1.0

| Change | Verdict |
|---|---|
| A 409 is allowed after a retraction | As strict: only once the retraction has been sent, and an acknowledgement after it is now a violation. |
| Batches expire during the run | Weaker: one could be absent or refused from the moment it was sent. It must now stay until its time, and the new rule `cutoff` checks the exact second. |
| Workers scrub every second | Weaker: the scrubber hides a read that reports no damage. The new read faults turn it off. |
| The simulation's thresholds, disk faults and audit | As strict. All 9 mutations were detected, with 30 random schedules each. |

Damage at a random offset no longer tests much: of 300 bit flips under a running worker, none was read, because its pages were cached. With a restart after
each, 100 of 100 were reported and repaired. So `build.sh` hooks the standard library's reads, and damages the bytes that are about to be read.

### Runs

| Seed | Commit | Faults | Damaged reads | Acknowledged batches | Answers checked | Longest stall | Violations |
|---|---|---|---|---|---|---|---|
| 301 | 65602fd | every fault | 870 | 56,469 | 6,411 | 2.4 s | finding 22; 318 answers unchecked |
| 302 | 65602fd | every fault | 362 | 50,808 | 6,024 | 2.0 s | finding 22 |
| 311 | 65602fd | 14 `damage-reads-worker` | 16,813 | 86,040 | 10,594 | 1.1 s | finding 24; 76 answers unchecked |
| 312 | 65602fd | 14 `damage-reads-worker` | 16,959 | 97,664 | 11,901 | 1.1 s | finding 24; 36 answers unchecked |
| 313 | 65602fd | 14 `damage-reads-worker` | 13,180 | 83,717 | 10,072 | 1.1 s | 80 answers unchecked |
| 303 | with the fixes | 8, with 2 `damage-reads-leader` | 865 | 22,934 | 2,136 | 1.3 s | none |

No checked answer was wrong, and no acknowledged batch was lost. No Zipfian query sent over 0.13% of the raw bytes. The unchecked answers count as
`replay` violations: the recorder's 180 s for reading the contents of their snapshots ran out. In seed 301 it read 718 at a median of 0.18 s, with no other error.
The limit was left as it is.

| Other check | Result |
|---|---|
| Upgrade from 0.1.0 under writes, with 40 kills and a damaged worker; once also a damaged `state.db` | 2 of 2: all 60 old answers and receipts, the pins, keys, retractions and loads were unchanged |
| Random queries against SQLite, with summaries, retractions and a cutoff inside an extent | 340 of 340 |
| Read damage on a worker with summaries | 106 summaries and 428 other files replaced; 390 of 390 answers right |
| Restores of one cold copy, twice with clocks an hour behind | 5 of 5 issued new IDs |

| # | Symptom | Cause | State |
|---|---|---|---|
| 21 | A follower that is down for two rotations **loses the second file silently**, if it is named by a weekday or month, or compressed with xz or bzip2. | Only numbers could differ between the names of one scheme. | Fixed: it is loaded, or reported as a gap. |
| 22 | A starting coordinator exits if its directory is corrupt and the new one reads back corrupt too. | Only a running member retried after corruption. | Fixed. |
| 23 | Six queries that pad 100,000 rows kill workers of 1 GiB. Twelve selects of 40 columns from `generate_series` kill a coordinator. | The steps after a scan had limits per query, but reserved no memory. | Fixed: they get 413 or 429. |
| 24 | In one round each of seeds 311 and 312, a damaged segment was still there 90 s after the damage had ended. | In seed 311, the start had found about 960 small copies damaged, and this was one of the oldest, which are repaired last. All were repaired after about 108 s. What limits that to 9 copies a second was not found. The logs of seed 312 were deleted unread, so its cause may differ. | See the next review. |

## Sixteenth review

By a model that had not written the code, on 32 shared cores. It wrote the fixes for 24 and 25 itself, so those had no second reader.

| # | Symptom | Cause | State |
|---|---|---|---|
| 24 | Slow repair of many small copies | Each repair [listed the whole directory](repair.md#many-small-copies). | Fixed. The miss of 90 s itself did not recur before the fix: the slowest round took 35.7 s, and 9.9 s after it. |
| 25 | A one-row count took up to 250 ms beside eight heavy queries. | [Copies that cannot be preempted](core-sharing.md#work-that-did-not-yield). Some loops did not yield either. | Fixed: at most 35 ms in four runs. |
| 26 | Answers counted as `replay` violations | The recorder's fault. Its receipt reader left about 2 snapshots a second to be listed at the end, one at a time, each in time proportional to the run's length. | Fixed by another author: it lists them during the run. No limit or rule changed. |

Replay has not become slower. Listing 80,000 batches of an old snapshot took 158 ms at the median, and 172 ms on 0.1.0 at the same time; a count took 6.1 and 9.5 ms.

| Seed | Commit | Faults | Damaged reads | Acknowledged batches | Answers checked | Slowest replacement of damaged files | Longest stall | Violations |
|---|---|---|---|---|---|---|---|---|
| 312 | 5046780, before the fixes | 14 `damage-reads-worker` | not counted | 82,830 | 13,273 | 35.7 s | 0.7 s | none |
| 311 | with the fix for 24 | 14 `damage-reads-worker` | 40,643 | 73,131 | 12,279 | 9.9 s | 0.6 s | none |
| 311 | 69253f3 | 8 `damage-reads-worker`, 4 clock faults | 16,153 | 47,921 | 8,426 | 9.8 s | 0.4 s | none |
| 312 | 69253f3 | the same | 6,859 | 45,088 | 7,902 | 9.8 s | 0.4 s | none |
| 314 | 69253f3 | 20: reads, clocks, disks, processes, overload and a split | 3,140 | 47,506 | 7,133 | 7.3 s | 1.3 s | none |
| 315 | 69253f3 | 20 that the seed chose, with partitions | 817 | 26,414 | 4,238 | not computed | 1.9 s | none |

Seeds 311 to 314 at 69253f3 ran side by side with the checks below, for 8 minutes, at load averages of up to about 100. In them, 24 more answers stayed unchecked because their snapshots
had expired, and no Zipfian query sent over 0.22% of the raw bytes.

| Other check at 69253f3 | Result |
|---|---|
| Simulation seeds 700,001 to 701,000 | 10,672 faults, 1,602 lost disks, 58,631 acknowledged batches, 20,584 answers; no violation |
| Ten reproductions of the faults of 0.1.0: bit flips, a read error, clocks, a full disk, memory, starvation and a flood of writes | All pass. The two with bit flips prove nothing as they are, because the worker has the pages cached. |
| Those two with a restart of the worker around each flip | 105 of 105 flips reported and repaired; no wrong answer and no failed query |

## Seventeenth review

By a model that had not written the code, on 4 to 8 shared cores, of the indexes of large segments, the new bounds and the fetched merges (daa7ddb to bfecca6).
It wrote the fixes for 27 to 29 itself, so those had no second reader. It found no wrong answer and no lost or doubled batch.

Random queries went over HTTP to real processes, and DuckDB 1.5.1 computed each answer from the same records. The data was not from the benchmark's generators. It had NULLs in every column,
zero, negative and overflowing sums, shared keys, rare statuses, late and future records, ties, near-uniform keys, and URLs with escapes and non-ASCII text, in all three row orders.
Snapshots were from during the load, after it and after retractions. Each ranking ran with up to five values of k from 1 to 1,000. Only variances, means and sums of doubles had a tolerance.

| Cluster | Queries | Wrong | Refused for memory |
|---|--:|--:|--:|
| 3 workers, 6 tables of 6 to 10 million records, 256 MiB to 3 GiB, 1 to 6 threads, with restarts | 25,326 | 0 | 16 |
| 10 to 20 workers, with the engine's size thresholds divided by 8 to 64; in parts with 405 pauses of up to 3 workers, a running load, `--key-filter` or the race detector | 45,181 | 0 | 7 |

Of these, 59,648 were rankings, 2,286 or more were hedged, and 601 used a driver's cache. At f1adcc0 the runs executed 2,734 of the 2,839 changed statements of `scan`, 160 of 177 of `topk` and 174 of 177 of
`summaryscan`. No run reached the pass that the columns of a grouped percentile share (`ReadPlan.Common`).

| # | Symptom | Cause | State |
|---|---|---|---|
| 27 | `count(DISTINCT status)` fails with `too_large` on a worker with 256 MiB. | A slice of the keyed exchange reserved memory per row, and no slice divides the rows of one group. | Fixed: a task aggregates chunks of rows. |
| 28 | So does a top-1,000 of two keys that falls back to the keyed exchange. | The driver kept the first rows of every verifier and slice, which grow with the cluster. | Fixed: it applies the limit as they arrive. |
| 29 | So does any `ILIKE` or `strpos` on a segment of 4 million rows that was merged with more memory. | The rows were halved down to one batch, although the buffers that exceeded the limit depend only on the segment. | Fixed: the limit applies to the rest. |
| 30 | The simulation reports a refused batch as present. | The check's fault. The network delivered a duplicate of the request after the retention was lengthened, which is a valid retry. | Replaced: a refused batch must stay absent unless a later retention admits all of its records. Another author found it and proposed that rule. |

The other refusals remain. A percentile per status of per-key totals needs one verifier for all keys of a status, a percentile of millions of distinct sums needs their histogram on the driver,
and the leader per group with NULL sums first needed 155 MiB on those large segments. One query got `overloaded` beside another.

| Other check | Result |
|---|---|
| Three backfills, of 4,721 batches and 188 million records in all. 95 faults, timed to a merge or a download: kill, pause, wipe, a full disk, corruption of the staged or the offered file, and a kill of all workers | Every acknowledged batch was present once, also with each worker down in turn. |
| A fourth backfill | Ended after 19 faults, because a worker's process disappeared while it was stopped by SIGSTOP. It logged nothing, and its exit status was not recorded. A stopped process ends only by SIGKILL, whose sender was not found. All answers were right, and the copies were replaced. The same seed then passed, as one of the three above. |
| History checker, seeds 901 and 902, with `-bulk-batches 48` | 40 faults, 38,402 acknowledged batches; no violation |
| Simulation seeds 900,001 to 900,750 | 7,905 faults, 1,231 lost disks, 44,352 acknowledged batches, 15,586 answers; no violation |
| `test/postgres`, seeds 9,001 to 9,003, with 2,000 queries per family | No difference |
| The ten reproductions of the faults of 0.1.0 | All pass. As before, the two with bit flips prove nothing, because the pages are cached. |

## Eighteenth review

By a model that had not written the code, on 32 shared cores at load averages of 35 to 95. Release 0.2.0 had passed this checker, and testers then found lost and doubled records in what it left out.

| Problem | Options | Choice |
|---|---|---|
| Which table does a request mean while names change? | Search for a linearization; one sequential client per name | Sequential. It repeats a request with the same ID until the response is final, so a plain model predicts each row. Only a batch with an abandoned attempt may also appear in a later table of its name, once. |
| A late request races with the detection of its closed connection | Many attempts; leave the connection open | Open, as behind a proxy. With closed connections, 35 abandoned attempts changed no table on 0.2.0. |
| A stale definition needs a worker that has one cached | Random workers; one per table | One per table for first attempts. |
| Power loss on one machine | Kill the process; shut its file system down | `EXT4_IOC_SHUTDOWN` without a flush, on a loop device. It is opt-in, because loop devices are shared by the whole machine. |

The checker had two errors of its own. It expected a drop to succeed while another client's pin held the table. It did not sync its copy of the nodes' files onto the loop devices, so the first power loss destroyed the catalog.

| Added | Violation on 0.2.0 |
|---|---|
| Schema changes | `error-code`: a retry got 409 after `ADD COLUMN`. `replay`: an old snapshot gained columns. |
| Reuse of names | `table-contents`: a batch was stored in the renamed table. |
| Late requests | `error-code` and `table-contents`: a new table was dropped, a file that was loaded again was retracted, and a retracted load came back. |
| Quarantine, and retraction of loads | `rejects`: they outlived their load. |
| Zones | `condition`: tables were unreadable without one zone. |
| A driver that is cut off | `condition`: queries failed with `shard_unavailable` in 3 of 5 runs. Why the others missed it was not found, so `go test` injects it twice. |
| TLS | None of its own. |

| Run at 6323418 | Seeds | Faults | Acknowledged batches | Longest stall | Violations |
|---|---|---|---|---|---|
| `TestTableLifecyclesWithZonesAndTLS`, with each fault once | 1, 2, 5 | 15 | 7,486 | not compared | none |
| Two zones and TLS; the seed's faults | 21 | 50 | 30,283 | 2.5 s | none |
| Loop devices; the seed's faults, with 3 power losses | 22 | 50 | 19,642 | 2.2 s | none |

None of them had read or clock faults. After a partition, a writer opened extents in one zone for another 30 s, which is how long it avoids a worker whose append timed out. The leader sealed and moved them every 5 s.

### Changes to tests since the last review

Every changed line of a test since 0.2.0 was read, and three earlier commits. These had become less strict:

| Change | Restored by |
|---|---|
| 7b385cd halved the seeds of `TestSubsetTotalsEqualNaiveGrouping`. | All 24 seeds. |
| b3b4eb2 enlarged the simulation's slices. It had to: with the old ones, 4 of 39 seeds time out. But no large task had hundreds of slices any more. | A scenario with the old slices and a longer timeout. |
| d9e6dce made the mutant `direct-sweep` coarser. Its higher memory limit only ends runaway loops, and stays. | The finer mutant, which 8 of 50 schedules on large tasks detect. |
| a2303c3 let a canceled export keep 64 KiB. | None may remain once its request has ended. |
| The catalog's model read from the store whether a retracted key is remembered. | It predicts that, unless the key had expired before the retraction. |
| `TestRoundIsNotRepeatedAfterSubtreeTimesOut` passed without the condition that it tests. | `TestRoundIsNotRepeatedAfterASlowCopyTimesOut`. |

## Whether the checker can fail

Its unit tests alter a correct history in over 40 ways, and each must violate exactly the expected rule. These patches from
`test/simulation/mutations` were also run, once each:

| Removed | Result |
|---|---|
| Deduplication | `exactly-once`, `acknowledgement`, `answer`, `refusal` and `unexpected-batch` |
| The coverage check | `condition`: status 200 with one worker left. Killing three of five workers had left a copy of everything, so that fault now kills all but one. |
| The restart rule | `condition`: a rolled-back coordinator crashed |
| The workers' fsync | After a power loss of the virtual machines, 20 extents had no copy and queries failed. The run was ended after 30 of the 90 s that recovery may take. |
| The same, with `-loop-devices` | `condition`: after one `power-loss-all`, shards had no copy. Two `kill-all` did not detect it. |
| The check of a segment file's size and time (an edit, not one of the patches) | `answer` three times in three corruptions of a running worker; `condition`: a truncation ended the worker |
| Epoch fencing | **Not detected** in six faults. It needs a commit that is delayed past a seal, which the simulation schedules. |

## Not covered

A majority of clocks that agree on a wrong time, tokens, the extended PostgreSQL protocol, exports, `ingest --replace`, generated columns,
several clients that change one table's schema, and more than 12 workers. With five or six workers, no query uses an aggregator.
Only a few answers came from a driver's cache. Between one answer in 200 and one in 85 stays unchecked, because its snapshot expired before the contents were read.
