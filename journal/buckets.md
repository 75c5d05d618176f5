# Buckets

## The problem

CDNs deliver logs as objects. Copying them to a directory and loading that needs a disk as large as the prefix, and applies the file loader's comparison of records,
which refuses independent files with one equal line. Keys do not arrive in order: CloudFront delivers some files hours late, under the key of their hour.

## Decisions

The options without a number were rejected by reasoning, and not built.

**An object is a load.** It reuses the file loader's decoding, parsing, staging, rejects and uploads, and none of its five rules. The load's ID has hashes of the bucket, the key and the ETag.
At most one load of a key is visible: a first commit has `absent_tags` with the key, and a replacement names the load that it replaces. The catalog needed no new command.

**A paused loader must not bring back an old version.** Versions have no order that a client can see. A conditional download of the listed ETag would still race with a second loader.
So the loader reads the key's loads first, and then downloads whatever is current. That version is no older than any stored one, and the commit fails if another has been stored since. The listing is only a hint.

**The version.** `ListObjectVersions` has version IDs, but needs another permission, and lists every old version too. The download's header has the ID, so the plain listing suffices:
an object whose ETag or modification time differs from its load's is opened, and its header decides. A new version with equal bytes within the same second is not noticed, and changes no record.

**Where a refusal is listed.** As a load of its own, it would need a second commit to clear, and a kill could come between. It is the state of the outdated load, so the swap or a retraction removes it.

**What a poll costs.**

| Option | Result |
|---|---|
| List only after the greatest key | One request, but late keys are lost silently |
| Bucket notifications | A queue with its own state and losses, and different for each vendor |
| List all keys, and read all loads, in each poll | No cache, but 478 bytes of catalog traffic per object and poll |
| List after the greatest key in each poll, and all keys at an average of one request per second, against an index in memory (chosen) | Below |

**When the index is wrong.** It says that a version needs no work. A rollback of the catalog or a new table makes that false.
Reading back the newest load would infer a rollback from commit times. The catalog already starts an epoch whenever it may have lost commits, so it now records the latest one, and reports it with a table.
The price is that a coordinator's restart also makes followers read the loads again.

**Changes by others.** I had reasoned that nothing else makes an entry false, and then patched one exception with a tag on replacements. Real processes showed three more, with a follower that was paused during the first two:

| Between two full listings | The follower | Now |
|---|---|---|
| After a retraction, another loader stores a version, which is then deleted | Kept its 9 records for 3, and `loads --check` passed | Replaces it, or lists a gap |
| Another loader refuses a version, which is then deleted | Kept the gap | Clears it |
| A load is retracted, and the follower has `--reread-retracted` | Loaded it again only after a restart of itself or of a coordinator | Loads it again, as a Kafka consumer does |

All have one cause: the follower did not learn what had happened to the loads.

| Option | Result |
|---|---|
| A tag for each further case | Misses a paused loader that commits after a retraction, which it has never seen. Each full listing reads every tagged load again. |
| Read the retracted loads in each full listing | Its cost grows with the history: an object that is replaced every minute has 500,000 after a year. |
| Compare a digest of the bucket with one of the catalog | An object that a lifecycle rule deletes keeps its load, so the digests never agree. |
| **The catalog numbers the latest change of each load, in a feed per bucket** (chosen) | A full listing reads only what has changed. A start reads the same feed from 0, so there is one mechanism. It costs one more key per object. |

The index trusts the feed only for a key with exactly one load. For any other it opens the object once, so the rules that relate two loads exist only in `LoadObject`.
`random_changes` compares it with a loader that opens the object every time. That scenario fails if removals or later changes are ignored. It did not fail without the rule for several loads, which therefore has a test of its own.

**Replaced is not retracted.** The catalog lists both alike, so after a wrong replacement was retracted, the original version stayed out when it was uploaded again. A replacement now has a tag that names the load that it replaced.
Conversely, the retraction of an accepted load also keeps out the version that it had refused. Before, a running follower skipped that version and a restarted one stored it.

**An unfinished load has a tag with its field options.** Without it, a second run with a corrected `--set` continued the load, and one object had both values. The load's ID covers them too, because two loaders that began at the same moment took each other's first range for a duplicate, and mixed 7 of 16 objects. Two that retry one failed attempt still share its ID.

## Measurements

A million generated objects of one record each, on a mock of S3 on loopback, with the real command, one coordinator and two workers in tmpfs. The machine had a load average of 48 to 186, with 16 cores for these processes and most of the others,
so the elapsed times mean little. The starts alternated three times on the same catalog. `BenchmarkPoll` repeats the counts at any size.

| | S3 requests | From the cluster | Coordinator's CPU | Loader's CPU | Its peak memory | Elapsed |
|---|--:|--:|--:|--:|--:|--:|
| The first load, 256 at a time | 1,000,999 | 689 MB | 835 s | 1,578 s | 313 MiB | 1,394 s |
| A start and a full listing, from the list of loads | 1,000 | 498 MB | 15.1, 15.8, 13.3 s | 38.5, 38.4, 36.1 s | 147 MiB | 93, 144, 57 s |
| The same from the feed | 1,000 | 120 MB | 7.3, 3.6, 3.8 s | 26.4, 25.2, 24.8 s | 201 MiB | 98, 42, 32 s |
| 994 s of following, with one full listing | 1,195 | 66 kB | not measured | 15.5 s | 200 MiB resident | |

A key that appeared shortly after a full listing, 1,000 keys before the greatest, was stored after those 994 s. The count was exact. The coordinator's directory had 271 MB.
A coordinator compresses its responses to other machines: with gzip, one page had 87 kB as loads and 46 kB as changes, so such a link gains a factor of 2 and not of 4.
About 15 s of the loader's CPU time is the listing itself. The least that a start could read is 18 bytes per object, the hashes of the key and the version; the feed is JSON, and has the whole load ID and ETag.

The delay of a late key is the price of one request per second. A further, more frequent listing of the last keys would shorten it for keys that ascend with time, but needs a choice of how many, and was not built.

## The history checker

Two followers with `--replace` compete for a simulated bucket, and are killed and paused while nodes fail. Most new keys are late, and an overwrite appends a batch, so an old version that returns or a swap that is not atomic shows in a snapshot.

| Run | Result |
|---|---|
| Seeds 1 to 16: half with kills of the leader and workers, half with the faults of `TestShortFaultSuite` | No violation in 96 faults, 107 kills and 46 pauses of followers, and 1,624 answers on the bucket's table. The same runs had 99 kills of Kafka consumers, and 6,312 shipped batches. |
| A follower that lists all keys only at its start | `condition`: 35 of 37 batches were stored |
| A replacement that does not retract the old load | `exactly-once`, `answer` and `condition` |

## What failed

- The first test of a restore failed because the old cluster still ran, and the client kept sending batches to its worker. The test now kills it.
- SeaweedFS 4.18 answers some concurrent uploads with an internal error, when it closes a gRPC connection that they share. I took that for a slow start of its volumes, and a probe object did not help. The tests' client now retries, as any S3 client does.

## Interactions

The tests are the scenarios of `TestScenarios`, against SeaweedFS.

| With | Result | Test |
|---|---|---|
| A retry | A duplicate of the range, or a conflict and a new attempt | `concurrent` |
| A request that is an hour late | A conflict, also if it has an older version | `paused` |
| A retraction | The version stays out; a new one loads without `--replace` | `retraction`, `later_retraction` |
| The cutoff | A bad record | `expired` |
| A pin or an old snapshot | Ordinary batches; a replacement is one commit | `overwrite` reads between the commits; no pin is tested |
| A late record or key | Stored by the next full listing | `late_keys` |
| `ADD COLUMN` | The commit names the definition, so the rest is parsed again | `table_changes` |
| A drop and a reused name | The table's ID invalidates the index, and the sweep deletes the feed | `table_changes`, `TestFeedHasTheLatestChangeOfEachLoad` |
| A repair | Nothing of its own | none |
| A backup and a restore | The epoch invalidates the index, and the lost objects load again | `restored`, which fails without the comparison of epochs |
| A crash at any step | The load is incomplete, and any loader continues it | `interruptions`, `TestBucketObjectsAreStoredOnceThroughKills` |
| A full disk | In `$TMPDIR`, the object is listed and tried again; a worker's is retried | none |
| The memory budget | Batches are halved for a small worker, as for files | none of its own |

## Not done

- The simulation has no bucket. The history checker's objects need one commit each; `TestBucketObjectsAreStoredOnceThroughKills` has larger ones, but checks only the counts after each round.
- Only the follower's log shows that a listing fails, until the source is stale. An object that no loader has tried yet is not listed.
- Two loaders both download a new object. Nothing divides the keys.
