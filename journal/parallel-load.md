# One file through several workers

## Problem

A load is a compare-and-set on the stored prefix of its file, so each batch waited for the commit of the one before it, and all went to one worker. A 1.2 GB CSV file of the `wide` dataset (4 million records, about 140 batches) left that worker with all of the segment building.

## Options

| Option | Result |
|---|---|
| Split the file into several loads | Not built. The file would have no single identity, so growth, compression and replacement would each need new rules. |
| Send concurrently, and let a worker wait for the previous commit | Not built. Replication and the disk sync would stay serial. |
| Commit in any order, and hide a batch until the load reaches it | Chosen. It reuses the hidden batches of a [replacement](load-replacement.md). |

The first and the last batch are sent alone. The last one commits only at the expected offset, which proves that every batch before it is part of the load. Early batches of a killed loader are retracted when another loader advances the load, even if they fit: the file may have been edited in between.

Hashing also moved from the reader's goroutine to those of the chunks.

## Measurements

Four local workers with 2 GiB each, on a shared 32-core machine with a load average of about 60. The loader of release 0.1.0 and the new one ran alternately against the same cluster.

| Loader | Seconds | Records per worker |
|---|---|---|
| 0.1.0 | 9.0, 8.9, 12.5 | all on one |
| New | 6.9, 5.9, 4.8 | 0.6 to 1.3 million on each |

The concurrent upload alone, without the change to hashing, took 6.8 s in a single run at a load average of 73. The machine was too busy to separate the two gains. The loader used about 8.5 s of CPU in either version, so it is still far from its own limit on 12 cores.

With 256 MiB workers, three loaders were killed after 1 to 1.6 s, and two more then ran at once. The count and the sum of a column matched the file exactly.

## What remains

Reading and finding the record boundaries are serial, and so is decompression. Without quarantine, parsing and uploading do not overlap, because a bad record must store nothing. Hiding the whole load until its end would allow that, but a failed file would then leave retracted batches on the workers.
