# Snapshots as revisions with undo records

## Problem

Every query takes a snapshot, 40 a second, while 1,000 commits a second change different extents. A snapshot must be
replayable for as long as its data exists, with the current replicas. The table can have 60,000 extents, and memory must not
grow with batches or with queries.

## Options

Only the last was built; the figures for the others are arithmetic.

| Option | Cost |
|---|---|
| Store the vector of committed lengths per snapshot | 60,000 x 3 bytes x 40/s = 7 MB/s of disk writes |
| A persistent tree in memory, one root per snapshot | constant time, but memory grows with commits, and a restart loses old roots |
| Replay the Raft log up to the snapshot | the log could never be compacted |
| **A snapshot is a revision; each commit stores the totals that it replaced** | one record per commit, 18 bytes per snapshot |

The undo record's key is (extent, revision). The first record after a snapshot holds the extent's state in it, so one
forward seek suffices, and only for extents that changed since. The same record lists the sizes of the commit's batches,
which retraction needs to keep counts exact. Replicas are not versioned, so old snapshots follow repairs for free.

The current manifest is a scan of one array of 32-byte entries that copies a pointer from each. An open extent also keeps
its previous version, because commits often land between a snapshot and its manifest.

| Measured, two runs on a busy machine | 1,000 extents | 60,000 extents |
|---|---|---|
| Commit alone, with a key | 9 and 11 µs | 11 and 8 µs |
| Commit without a key, snapshot and manifest | 15 and 15 µs | 290 and 244 µs |
| Restore | 4.9 and 4.9 ms | 170 and 238 ms |
| Heap after restore | 1.7 MB | 31 MB |

A chunked array would make the manifest sublinear, but its consumer walks every extent anyway.

## Retention

The obvious rule is that a snapshot expires as soon as any of its extents does. With daily expiry, every unpinned snapshot
would then die within a day, since each contains the oldest day, and no receipt could be checked. So the rule depends on
the query: a window that starts after the newest expired record reads the same rows as before, and is allowed.

Expiry and deletion are two commands. Between them the leader asks each coordinator for its oldest running query. A fixed
grace period would need no message, but would either break long queries or keep a dropped table on disk for that long.

## Expiring keys

An index by time would double the writes of each commit. Readers ignore expired keys instead, and a cursor sweeps the
store four times as fast as it grows. The same cursor deletes the records of purged extents and dropped tables, so no
command has to delete an unbounded number of keys, except the retraction of a load.

## Checks

`TestRandomHistoriesMatchModel` compares each snapshot with a full copy, on a replica that never restarts and one that
restarts at random. It failed, as it should, when each of these was removed: the revision check on retractions, the
validity check of the previous version, the flush of a changed extent, and the pin check before a purge.
