# Extents by day, in any order of batches

Retention deletes whole extents. A writer began a new one only at a newer day, and the shell expands `access.log*` with the newest file first.
So 40 daily files became one extent per worker, and a purge with a retention of 10 days deleted almost nothing.

| Option | Why not |
|---|---|
| The loader sorts its files by time | It loads several at once, and other clients and live traffic beside a backfill still mix days |
| End the extent at a much earlier batch | Batches of two alternating days each start an extent |
| Several open extents in a stream, of which a new day replaces the nearest earlier one | With files in parallel, each new day displaces the next in a cascade of seals |
| A writer for every day, also the newest | A backfill in time order would seal no day until a timeout, and so get its day files later |
| **The shard's writer as before, and one more for each day that is over a day behind it** | Traffic in time order takes the same path as before |

Only the last was built. The others were ruled out by working through those orders.

**Wrong guess:** that 64 past days per shard suffice, with the least recently used one evicted. A backfill of 90 days, customer by customer, missed at every batch: 1,762 extents for 1,800 batches.
The limit did not bound a worker's descriptors either: 60 shards held 2,957. It is gone. A worker instead keeps 128 logs open, and reopens the others for each append.
An idle timeout for each day had the same flaw for a cycle of over 10 minutes, so a shard's past days end together, after 10 minutes without a batch for any of them.
A group also ends before a batch that is over a day newer than its first, since the queue of a parallel load mixed days in one commit.

40 files of 50,000 lines, `ingest access.log*` with default flags, then a retention of 10 days and `purge`. Three alternating runs on a shared machine:

| | Load | Purged records | Expired records left on disk |
|---|---|---|---|
| Before | 1.64, 1.78, 1.76 s | 0, 50,000, 50,000 | 1,529,167, 1,479,167, 1,479,167 |
| After | 1.77, 1.78, 1.82 s | 1,500,000 each | 29,167 each, of the cutoff's own day |
