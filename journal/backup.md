# Backup and restore

## Problem

The only backup was a cold copy of all directories: an outage, two copies of everything, and the same workers afterwards. The target is 1,000 workers,
60,000 extents and a catalog of 10 GB, without records on a coordinator's link. The options below were reasoned about; only the chosen ones were built and measured.

## Records

| Option | Why not, or why |
|---|---|
| Export batches and ingest them again | Batch IDs, and thus history, retractions and receipts, would change, and a restore would index everything again. |
| Seal every extent, and copy the final segments | Each backup would add 1,000 extents and wait for their merges. |
| **Copy verified files, and restore them as a repair** | Repair already covers a range with overlapping segments and logs, cuts off later batches, verifies and resumes. |

Names by file would make a backup copy a day again after each merge. So the previous backup's segments enter the shortest path of repair at no cost, and a worker
writes only what they do not cover. Logs are not reused when an extent has grown, because two logs can have the same name and different ends.

One manifest with all files would have about 2 million entries. Each extent has an index object instead, and the manifest has about 70 bytes per extent.

## Catalog

The transfer between members reads the last checkpoint, which lags by up to 1,024 entries, and it stops the compaction of the log. A view taken after the snapshot's
reply would hold commits beyond that snapshot, even from the same log entry. The export is therefore opened between two commands: a snapshot of the store, and copies of the overlays above it.

A restore could replace each member's state, as `recover` does. That needs a new generation and a way to move the workers' registrations. Ordinary commands need neither,
at the price of one commit per 128 KiB. Tables, extents and pins are staged, and one command publishes them: 21 ms for 1,000 extents and 393 ms for 60,000, in memory on a shared machine.

Publishing first, with incomplete copies that the reconciler fetches, would have reused more. But a damaged object would then leave a cluster that is neither empty nor whole, and that
no other backup can fill. So the records come first, and workers keep unknown extents while an import is open.

An empty cluster is not an empty store. Keys of a purged table, or of an interrupted restore, have table IDs that the backup reuses, and would make new batches look like duplicates.
Every attempt clears them first. The model test of the catalog moves to a new cluster three times per seed, each time over an interrupted import of an unrelated history.

## Measured

16 million records of the workload `wide` in 801 MB, on one shared 32-core machine at a load average of 50 to 70. Workers had `--memory 256MiB`. All directories
were in memory and no link was limited, so these times show the processing alone. Each measured backup included a fixed wait of 0.6 s, which the current version does not have.

| Operation | Time |
|---|---|
| First backup, from 4 workers | 1.45, 1.48 and 1.64 s |
| Next backup, without new data; with `--verify-all=false` | 0.92 s; 0.64 s |
| Restore onto 6 workers, each with at most 81 MB resident | 0.75, 0.90 and 1.00 s |
| Publishing a catalog of 60,000 extents (`-bench FinishRestore` in `internal/catalog/state`) | 0.39 s |

On the same 801 MB, a backup that was interrupted and then repeated while a worker was killed wrote 200 MB in 2.3 s. A restore that was interrupted and then repeated
while a worker and the coordinator were killed took 3.8 s, and its count, sum and median equaled the source's. minio-go and its dependencies allocate about 0.35 MB at the start of each process.

## Not done

- A restore reads S3 in the 256 KiB chunks of repair, one request each. Whole objects would need far fewer requests.
- The tasks of a failed worker wait for the end of the round, which can double the time.
- No command deletes old backups. It would have to exclude concurrent backups, which rely on objects that no manifest names yet.
