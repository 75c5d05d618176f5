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

**When the index is wrong.** It says that a version needs no work. Loads are never deleted except with their table, and a retracted object stays out, so only a rollback of the catalog or a new table makes that false.
Reading back the newest load would infer a rollback from commit times. The catalog already starts an epoch whenever it may have lost commits, so it now records the latest one, and reports it with a table.
The price is that a coordinator's restart also makes followers read the loads again.

**A deleted version.** That reasoning missed one case: another loader swaps in a version that is deleted before the follower's next listing, which then equals its index, and it kept the deleted version.
A replacement with a version ID now has a tag, and each full listing first reads those loads and removes the entries that differ. That costs one request, and one load's bytes per replaced object; the table below predates it.

**Replaced is not retracted.** The catalog lists both alike, so after a wrong replacement was retracted, the original version stayed out when it was uploaded again. A replacement now has a tag that names the load that it replaced.
Conversely, the retraction of an accepted load also keeps out the version that it had refused. Before, a running follower skipped that version and a restarted one stored it.

**An unfinished load has a tag with its field options.** Without it, a second run with a corrected `--set` continued the load, and one object had both values. The load's ID covers them too, because two loaders that began at the same moment took each other's first range for a duplicate, and mixed 7 of 16 objects. Two that retry one failed attempt still share its ID.

## Measurements

`OBJECT_COUNT=N go test ./internal/ingest/bucket -run '^$' -bench Poll -v`: a real cluster of one coordinator and two workers, and a generated bucket of one-record objects on loopback. The machine had a load average of about 170 on 32 cores,
so only the counts and sizes mean much.

| With 200,000 objects | S3 requests | Cluster requests | Bytes of their responses | Time |
|---|--:|--:|--:|--:|
| The first load, 256 at a time | 200,200 | 802,278 | 52 MB | 403 s |
| A start: the index and a full listing | 200 | 202 | 95.6 MB | 12 to 19 s |
| A later full listing | 200 | 1 | 170 | 4 to 5 s |
| A poll for later keys | 1 | 1 | 170 | 1 ms |

The last three rows are of three runs. The index had 35 bytes per object, and 44 with 20,000 objects, where the traffic per object was the same. A million were not loaded, which would have taken over half an hour.
By extrapolation, a start then reads 480 MB from the catalog, a full listing has 1,000 requests, and the index has 35 to 50 MB. A listing of loads with only their IDs, states and versions would shrink the first.

## What failed

- The first test of a restore failed because the old cluster still ran, and the client kept sending batches to its worker. The test now kills it.
- SeaweedFS 4.18 answers some concurrent uploads with an internal error, when it closes a gRPC connection that they share. I took that for a slow start of its volumes, and a probe object did not help. The tests' client now retries, as any S3 client does.

## Interactions

The tests are the scenarios of `TestScenarios`, against SeaweedFS.

| With | Result | Test |
|---|---|---|
| A retry | A duplicate of the range, or a conflict and a new attempt | `concurrent` |
| A request that is an hour late | A conflict, also if it has an older version | `paused` |
| A retraction | The version stays out; a new one loads without `--replace` | `retraction` |
| The cutoff | A bad record | `expired` |
| A pin or an old snapshot | Ordinary batches; a replacement is one commit | `overwrite` reads between the commits; no pin is tested |
| A late record or key | Stored by the next full listing | `late_keys` |
| `ADD COLUMN` | The commit names the definition, so the rest is parsed again | `table_changes` |
| A drop and a reused name | The table's ID invalidates the index | `table_changes` |
| A repair | Nothing of its own | none |
| A backup and a restore | The epoch invalidates the index, and the lost objects load again | `restored`, which fails without the comparison of epochs |
| A crash at any step | The load is incomplete, and any loader continues it | `interruptions`, `TestBucketObjectsAreStoredOnceThroughKills` |
| A full disk | In `$TMPDIR`, the object is listed and tried again; a worker's is retried | none |
| The memory budget | Batches are halved for a small worker, as for files | none of its own |

## Not done

- The history checker and the simulation have no bucket. `TestBucketObjectsAreStoredOnceThroughKills` kills loaders, each worker and the only coordinator, but checks only the counts after each round.
- Only the follower's log shows that a listing fails, until the source is stale. An object that no loader has tried yet is not listed.
- A follower does not notice a version that another loader stores after a retraction, if it is deleted before the follower's next full listing.
- Two loaders both download a new object. Nothing divides the keys.
