# Equal content under another key or shard

**Problem.** Model testers stored one file twice under two `--shard` values, and one object twice under two keys. Independent inputs had to keep loading, also files of two shards with a common line.

## Objects

| Option | Result |
|---|---|
| Compare ETags | Rejected without a trial: a multipart, encrypted or recompressed copy has another. |
| Skip a copy, and record that | Rejected. If `latest.csv` is copied to `day1.csv` and then replaced, the record would keep the only remaining copy out, silently. |
| Skip a copy without a record | Rejected. Independent objects with equal bytes would be lost with only a notice, and a restart would load the copy of a retracted object. |
| Refuse and list the copy | Chosen. It is a failed attempt like any other, so it is tried again, and loads once its original is gone. |

The tag has the partition, because equal files in two partitions are different records. The first commit requires that no load has the tag, which orders concurrent loaders.
Loads of 0.4.0 lack the tag, but their digest is the same hash of the text, so the catalog indexes that. That digest ends with the last record, so the tag's hash does too; the first version hashed the whole text, and missed every JSON array.

Three alternating runs of the loaders of 0.4.0 and of this change against one local cluster and a mock bucket, on a machine with a load average of about 50:

| Input | Before | After |
|---|--:|--:|
| 100 MB of log, gzip | 0.60 to 0.68 s | 0.75 to 0.80 s |
| The same, uncompressed | 0.97 to 1.05 s | 1.06 to 1.16 s |
| 1,000 objects of 10 lines | 6.1 to 6.5 s | 7.4 to 7.7 s |

## Shards

| Option | Result |
|---|---|
| Remove the exemption of two shards | Rejected without a trial. One common line would refuse a file, and the files of all shards would be stored one after another. |
| Compare only whole content | Misses a correction, which then counts twice. |
| Count the common lines | Needs a threshold, and idle sites share many health checks. |
| Compare the content, the first two records and the last two | Chosen. It is the arrangement that already tells a copy from a rotation. |

The first version compared only the beginning, from the load's checkpoints. That missed a correction of the first record, so the last two lines are looked up in the stored line hashes too.
That missed a copy that differs at both ends, and one whose original was still being stored.

| Option | Result |
|---|---|
| Any two adjacent lines in common | Rejected without a trial. Idle sites share runs of health checks. |
| Equal rows inside the common times | Refuses two machines that serve equal requests to different clients, which an existing test loads. |
| Those rows, and more than one common line | Chosen. It is the comparison of masked copies, whose witnesses keep it cheap for a fleet. |
| A claim across shards | Rejected without a trial. It stores the files of all shards one after another. |
| A tag of the last two lines, required to be absent | Chosen. It orders concurrent copies with one equal end, and is there before those lines are. |

[Two cases remain](bugs/edited-copy-counts-twice-under-another-shard.md).

## A file and an object

An object takes no claim, because the chunks of a CDN all have the same times. A digest of the whole file would cost a further pass, and a followed file has none.
So each kind has a tag of its first row, and its first commit requires that the other kind's is absent. That costs a new file one read of the catalog.

## Accepted copies

An accepted copy had no reference to its original, so a replacement of the original lost its records. Checking each accepted copy in each listing would cost a request for each.
The catalog instead lists the copies again in the commit of the swap. A retraction does not, because the next listing would undo it.

## Retracted objects and line terminators

| Option for the copy of a retracted object | Result |
|---|---|
| List all retracted loads of the bucket | Rejected without a trial. Each new object would read all of them. |
| Skip it with a notice, like the retracted key itself | Rejected without a trial. An operator who retracts one key in order to load the other would lose both. |
| An index by content; refuse and list the copy | Chosen. |

The hash of the content ignores line terminators, empty lines and a byte-order mark. A hash of the parsed rows would also cover other quoting, but would need a second parse, and would refuse objects that differ only in discarded fields.

Three alternating runs of the loaders before and after both changes, against one local cluster and a mock bucket, at a load average of about 50:

| Input | Before | After |
|---|--:|--:|
| An object of 100 MB | 1.43 to 2.00 s | 1.57 to 1.65 s |
| 1,000 objects of 10 lines | 4.9 to 6.0 s | 5.6 to 6.9 s |

## Cost of these further checks

Three alternating runs of the loaders before and after, against one local cluster and a mock bucket, at a load average of 10 to 20:

| Input | Before | After |
|---|--:|--:|
| An object of 100 MB | 1.28 to 1.40 s | 1.40 to 1.58 s |
| The same, gzip | 0.79 to 0.94 s | 0.92 to 1.02 s |
| 1,000 gzip objects of 10 lines | 8.7 to 8.9 s | 8.9 to 9.5 s |
| 20 shards of one source with 20,000 lines of the same times, one after another | 2.0 to 2.4 s | 2.4 to 3.1 s |
| The same, if all files also have equal integers in every record | 1.9 to 2.1 s | 13.4 to 15.6 s |

In the last case no witness or total tells the files apart, so every pair is compared in full.
