# Pebble for the catalog's state

bbolt maps its file. The 256 GiB mapping failed under an address-space limit, an unreadable block was SIGBUS, and a page that the kernel reloaded was
trusted as long as its pairs had valid checksums. Every start verified the whole file before the first checkpoint. All times below are from a shared, loaded 32-core machine.

| Option | Result |
|---|---|
| Keep bbolt, and read its pages with `pread` | Writes still go through the mapping, and a random key still dirties a page of 4 KiB. Not built. |
| A log-structured store of our own on `pagefile` | Levels and compaction for 30 GB are a project of their own. Not built. |
| **Pebble** | Builds without cgo. Its packages allocate 0.8 MB and take 3 ms at the start of every process, workers included. |

Three things had to be added around it:

1. **Pebble ends the process when a write to its manifest fails**, and retries a failed flush forever. On a full disk that is a crash loop. `failStopFS` records
   the first error and turns all later writes into no-ops, which leaves what a crash would have left. The test fills the disk at every write of an import and four commits.
2. **Its checksums cover content, not position.** Successive commits write small tables of equal layout, so one table's page in another's place would be valid. Tables
   are XORed with a stream derived from name and offset. The price is that Pebble's own tools cannot read them.
3. **A damaged manifest looks like a shorter one**, so the store opens at an earlier commit. That is a rollback, which the log replays or the restart rule repairs.

There is no write-ahead log and no Bloom filter. The consensus log is the former. A filter is one block of megabytes per table, which a small cache would read again and again.

12,000 damaged stores and 10,000 damaged files of 0.1.0 (`-damage-trials 2000`: bit flips, zeroed and misplaced pages, truncations, deletions) each gave the right content, an earlier
commit after damage to the manifest, or `ErrCorrupt`.

The first plan discarded a directory at any I/O error. A fault of a shared device would then empty a majority at once. A member now discards an unreadable directory only when the others have a leader.

bbolt is no longer a dependency. The import walks the old file once with `pread`, and compares each level with the sum of the digests above it.
On a cluster of 0.1.0 with 43,200 batches that was killed with commands left in its log, one coordinator was killed 33 times during its start, one had zeroed pages, and one a full
disk. Afterwards 36 snapshots and their receipts gave the old answers.

Commit latency (`BenchmarkCommit`, three members on one disk, the releases alternating) has the same median, 5.5 to 6.1 ms. The p99 is not settled. Short runs gave 10 to 11 ms
for 0.1.0 and 12 to 22 ms now; longer runs under much more load gave 18 to 35 ms and 25 to 74 ms. A checkpoint now syncs a new file, its directory and the manifest, which may delay the log's sync.
