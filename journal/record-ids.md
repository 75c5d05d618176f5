# Deduplication by record ID

## The problem

`dedup=content` was the only mode for a shipper that cannot set a header per batch. With the real syslog-ng it stored 1,883 of 2,000 nginx lines, because
identical lines in separate requests are taken for retries, and 2,183 after one lost reply, because the retry came in a larger batch. No identity of a whole batch can fix either.

Any worker accepts any shard, so the set of seen IDs is shared state. A production shard gets 3,500 IDs a second, or 18 billion in 60 days, and there are 1,000 shards.

## Decisions

The options without a number were rejected by calculation, and not built.

**Where the IDs are.**

| Option | Result |
|---|---|
| In the catalog | 3.5 million keys a second through Raft, and records on a coordinator's link |
| A file of IDs per shard, beside the extents | A second thing to replicate, repair, back up and expire, which could disagree with the records |
| The ID column itself, with a list of batches in the catalog (chosen) | Nothing new to keep durable. Every segment has a sorted dictionary, so an exact lookup exists already |

A quarantined record is not in that column. Its ID goes into a hidden column of its batch of rejects. A visible column would have needed an `ALTER TABLE` of every existing table of rejects.
To read that ID, the JSON parser now goes on after an unknown field, which is the commonest cause of a reject.

**What the window measures.**

| Option | Result |
|---|---|
| Record time | Misses every retry of a shipper that stamps the time at sending |
| Commit time | After an outage longer than the window, the one batch that is certain to be repeated is outside it. Needs a clock |
| Whatever memory holds | The answer would depend on `--memory`, and on which worker is asked |
| The last 1,000,000 IDs (chosen) | A shipper repeats a batch before it sends many others, however long it waits. Bounds the cache. Two generations make expiry one assignment |

Beyond the window, the record's time selects the stored data to compare with. An ID that comes with another time after a million others cannot be told from a new one
without looking up every new ID in 1,440 segments. That is the documented limit, and `TestWindowBoundsRetriesWithAnotherTime` tests both sides of it.
Refusing old records was simpler, but most shippers discard a batch after a 4xx, and late records are normal.

**What the cache holds.** Full IDs would take about 60 bytes each, and a hit would need no lookup. Hashes take 17, and every duplicate is confirmed on a replica. That makes the cache
a pure filter: without it all IDs take the path that duplicates take anyway, so there is one mechanism. Hashes of 32 bits would give 1.6 false hits per request of 3,500.

**The compare-and-set.** A rejected commit seals its extent, so a plain compare-and-set would cost an extent for every race between two workers. The status `Moved` leaves the extent open:
the worker catches up and commits the same batches again. The condition is on the group, and a worker's pending batches are disjoint by construction, so they share an fsync and can commit in any order, also on stripes.
A first design chained each batch to its predecessor's position, which needed an order across streams and failed all successors of a failed batch.

The position is random. With a counter, a restored catalog could reach a worker's cached position with other batches.

**Fairness.** The worker that committed last needs no catch-up, so it can win every race. The leader queues the commits of a stream, and holds its place for a worker that is catching up.
This is not in the Raft state, because a dead holder would then block the shard until it is marked down.

## Wrong guesses

- The caches first used `MaybeGrow` and were evicted whenever a request lacked memory. With 300 shards at once, requests in flight displaced them, which slowed each request and kept more in flight:
  566,000 records/s against 2,562,000 with keys. With a share of their own, and eviction only for a request that cannot fit beside them, it was 2,924,000 against 2,891,000.
- The cache assumed that a batch ID never names other records. After a restore from a diverged cluster it can, and a stale cache would show a stored ID to be new. It now compares the extents' tokens.
- An empty ID was a bad record from the start, but `-` in a JSON string was an ID. A server that logs it for a missing value would have lost all such records but one.
- A claim was to be released when its request returned. A request whose client has left returns while its batch can still be committed, so the writer releases it.

## Measurements

[record-ids.md](../docs/internals/ingest.md#record-ids) has the table. The target is 80% of the rate with `Idempotency-Key`. The medians meet it for a shard that stays with one worker (87 to 92%).
They miss it narrowly with late records (80% of the medians, and 74 to 80% per run), since each request then makes a linearizable read and a lookup. A rotating shipper gets 66%, or 30% with four connections, and a worker without room for the cache 16%.
The slowest case is still 14 times a production shard's rate. 1,000 shards at 3,500 records/s each were not run; 300 shards reached 2.8 million records/s for about a second.

Not tried: handing the hashes from the last writer's memory instead of reading a segment, which forces the batch to be indexed at once; and caching the archive's locations.

## Interactions

| With | What happens | Test |
|---|---|---|
| A retry | Its new records are stored, in any batching, through any worker | `TestRecordIDsMatchNaiveSet`, `TestSyslogNGStoresEachLineOnce` |
| Concurrent requests | On one worker they wait for each other's IDs; between workers the compare-and-set decides | `TestConcurrentRequestsStoreEachIDOnce`, `TestCompetingWorkersShareCommits` |
| A request an hour late | Found in the window, or by its time. If the name means a new table by then, it is stored there, like any request | `TestWindowBoundsRetriesWithAnotherTime` |
| A retraction | The IDs stay seen, and the retry gets 200 | `TestRecordIDsMeetOtherOperations`, the history checker |
| The cutoff | Duplicates are removed first, so only a new expired record is refused or quarantined. After a purge the catalog keeps the IDs of the window ([purged IDs](purged-record-ids.md)) | `TestRecordIDsMeetOtherOperations` |
| A pin or an old snapshot | Nothing: the batches are ordinary ones | the history checker |
| A late record | Looked up in the archived runs and segments with its time | `TestRecordIDsMatchNaiveSet` |
| `ADD COLUMN` | The IDs stay; a commit with the old definition is parsed and checked again | `TestRecordIDsMeetOtherOperations` |
| A drop and a reused name | State is keyed by table ID; an undrop brings it back. A reply without a commit makes a linearizable read, so it is never about a dropped table | the same |
| A repair | Each lookup gets the current copies and the token from the catalog. Without a readable copy the request gets 503 | the same; the simulation |
| A backup and a restore | The lists are catalog records, and the IDs are in the segments | `TestRecordIDsOutliveRestartsAndRestore`, `TestCacheCoversNoExtentOfAnotherHistory` |
| A crash at any step | One Raft entry commits the batch, reveals its rejects and lists both. Rejects of a failed attempt are in no run | the simulation, the history checker |
| A full disk | The append fails as for any batch, and the claim is released | the history checker |
| The memory budget | The same results without a cache, or with some | `TestRecordIDsMatchNaiveSet`, `TestCachesStayWithinBudgetAndYieldToLargeRequest` |
| A hash collision | A lookup | the tests above with hashes of 6 bits, the simulation with 9 |

The cache keeps the answer if it has the hash of every ID in the runs that the catalog lists at the position of the commit.
Two mutations show that the simulation checks this: without the compare-and-set, 30 of 30 random schedules failed, and without the archive 23 of 30.

## Throughput by load

`go test ./test -run '^$' -bench Shipper -benchtime 900x` sends 3,150,000 JSON records with 32-character IDs, 3,500 per request, to three workers with 2 threads and 1 GiB each.
The table has the medians of three alternating runs on a shared 32-core Xeon with a load average of 18 to 49. The CPU time is that of all nodes.

| Load | Records/s with `Idempotency-Key` | With `dedup=record` | Ratio in each run | CPU µs per record, key and record |
|---|--:|--:|---|---|
| One shard, one connection | 413,000 | 360,000 | 89%, 81%, 92% | 6.1, 6.5 |
| One shard, four connections | 790,000 | 722,000 | 97%, 86%, 101% | 5.5, 6.1 |
| Six shards | 875,000 | 804,000 | 83%, 126%, 87% | 5.8, 6.3 |
| 300 shards, three requests each | 3,262,000 | 2,827,000 | 70%, 87%, 102% | 3.9, 4.1 |
| One shard, 0.1% of the records up to 510 s late | 377,000 | 300,000 | 79%, 80%, 74% | 6.8, 8.3 |
| One shard, all records up to 510 s late | 399,000 | 227,000 | 55%, 57%, 62% | 6.3, 9.5 |
| One shard, 128 MiB, so mostly without a cache | 361,000 | 56,000 | 15%, 16%, 14% | 8.4, 28.6 |
| Each request to the next worker | 337,000 | 222,000 | 73%, 50%, 66% | 6.6, 11.4 |
| The same with four connections | 752,000 | 226,000 | 30%, 35%, 23% | 5.6, 12.8 |

A shard that rotates among workers has one commit at a time, and each worker reads the IDs of all others.
