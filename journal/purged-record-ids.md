# Record IDs of purged records

## The problem

A shard remembers its last 1,000,000 IDs, but the stored batches were their only record. A shard with fewer IDs than that in its retention forgot them at each purge, and counted a retry with another time twice.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Keep a purged extent while a window has it | A purge would erase nothing on a quiet shard |
| Put a digest of each ID into its commit | Every record of every shard would pass through Raft |
| Rewrite the extent with only the digests | It needs a kind of extent that is repaired and backed up, but has no rows and never expires |
| Move the digests to the catalog before the deletion (chosen) | A busy shard never pays, because its window is younger than its retention. Replication and backups come with the catalog |

A digest has 128 bits, because the full ID no longer exists to confirm a match. Each is a key of its own, so a worker needs no cache: it asks the leader for the IDs of each request while the window has digests.
Purged IDs count towards the end of their generation. Otherwise a quiet shard would never end one, and its digests would grow without a bound.

Until the digests are committed, the run stays in the window and is read from the purged extent. If no worker with a copy is up, only the deletion of that extent waits.

## Backups

A backup that began in the seconds between a purge and that commit had neither the extent nor the digests. Only the last option was built.

| Option | Result |
|---|---|
| Include the purged extent | A backup after a purge would keep the records that the purge was meant to erase |
| Wait for the leader | It reads a run one step after its purge, so a cluster that purges in every step would never be backed up |
| Check at the backup's snapshot, commit the missing digests, and take another snapshot (chosen) | The command is idempotent, so the backup's coordinator can send it beside the leader |

## Cost

With 900,000 purged IDs in one shard, on a busy machine:

| | Result |
|---|---|
| From the purge to the deletion of the files | 10 s |
| The coordinator's directory | 28 MB instead of 1 MB |
| A backup | 15 MB; the restored cluster still reports the duplicates |
| A request of 1,000 new IDs, median of 11 | 3.9 ms before and after |
| A request of 1,000 purged IDs | 24 ms |
