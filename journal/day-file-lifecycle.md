# The life of a day file: reads, builds and slim segments

## Problem

A day summary was 1.5% of its extent, took seconds to build, and could be lost at any time. A [day file](day-file-format.md) is up to 80% of its segments, takes minutes,
and repeats the keys that the segments have. So the store needed answers to three questions: how a step reads 30 cold files from one thread, how a long build lives beside merges and a filling disk,
and whether the segments can drop their keys without putting data at risk.

All times are from a shared virtual machine at a load average of 12 to 90, mostly from single runs. CPU times are the more reliable.

## Reads

Random reads of an evicted file on one pinned core, each with its CRC-32C:

| Method | 16 KiB: wall, CPU in µs | 256 KiB: wall, CPU in µs |
|---|--:|--:|
| One after the other | 67, 25 | 375, 155 |
| 8 goroutines, as before | 29, 19 | 203, 170 |
| 32 goroutines | 28, 20 | 181, 150 |
| **`POSIX_FADV_WILLNEED` for 64 reads, then one after the other** | **20, 12** | 215, 129 |
| `O_DIRECT`, 8 goroutines | 31, 15 | 161, 68 |
| From the operating system's cache | 6, 6 | 88, 88 |

**Roofline.** The disk delivers 1.4 to 1.6 GB/s at any queue depth from 8 on, and a core copies and checks 3 to 3.9 GB/s of cold memory. A step of 30 days and 60 pages each thus needs 22 ms of CPU
time, of which 10 are the copy and the checksum, and 20 ms of the disk. `BenchmarkColdBatch` reaches 0.64 to 0.74 GB/s through the cache, and 0.74 to 1.1 GB/s past it.

Advice won: it is the cheapest for small reads, needs no thread, and so works with `--threads 1`. I expected the cache's bookkeeping to matter, and planned intrusive lists and pooled pages. Beside 12 µs
in the kernel it does not, so I only removed the clearing of each new page. Direct reads halve the CPU time of a long scan, but are no faster on this disk, need a second descriptor and a thread per read,
and are half as fast as the operating system's cache when a query is repeated. I did not build them. They would save about 2 CPU s of a scan of 7 GB, and are the next step on a faster disk.

## Builds

| Question | Choice | Rejected |
|---|---|---|
| Memory | All builds together take up to three quarters of the class of merges, and a merge that lacks memory cancels it | Waiting in the class, as summaries did: appends wait for merges, and would have waited for minutes. Borrowing from the page cache can exceed the budget |
| Unit of resumption | A part, in a file of its own, which is listed, scrubbed, renamed and quarantined like any other | Names apart from those of segments, as summaries had: each of those five mechanisms needed a special case |
| Retractions | The assignment lists them, and the file is rebuilt beside the old one | Inferring them from the gaps between a query's ranges, which an old snapshot has too |
| After a repair | The parts are fetched in the background: 2.1 GB, or 17 s at 1 Gbit/s, against 507 CPU s | Fetching them within the repair delays the second copy by 70% |
| Space | No build beyond 80%, eviction beyond 90%. The catalog counts derived parts as free | Counting them as used, so that day files at 80% would have blocked every repair. The check of merges, half of the free space. An upgrade at 60% would have filled the disk with derived data, and stopped ingest |
| A build that always fails | The next attempt waits ten times as long as the last took | The 10 s of merges would take a core for good |

One day of `month`, 10^8 records, with a budget of 1 GiB and one core: the build took 507 CPU s and reserved 100 MiB, and the slim segments another 85 CPU s. The process peaked at 241 MB.

## Slim segments

Of the 32.0 bytes per record of a segment of `month`, the key's texts are 8.1, its stored hashes 2.6, its hash index 1.35, its terms 0.16 and its trigram filters 0.07.

| Option | Bytes per record | Cost |
|---|--:|---|
| Segments unchanged | 57.2 | None |
| **Without the texts, with a map to day codes** | **49.6** | The dictionary becomes primary data, and scans of texts are slower |
| Also without hashes and their index | 45.6, calculated | Every ranking of a cut hour would hash texts from all over a dictionary of 436 MB, instead of reading 11 MB. Not built |
| The reverse: the day's dictionary points into the segments | 53, calculated | No new primary data, but each search of a day's keys would visit 25 segments, and a repair would invalidate it. Not built |

The map is a dictionary of ascending numbers, so it has the Huffman-coded gaps of number columns: 0.4 bytes per record.

| On one segment, with the page cache empty and then warm | Original | Slim |
|---|--:|--:|
| All 2.2 million texts | 108 and 65 ms, 34 MB | 1,120 and 546 ms, 427 MB |
| 10^4 random texts | 45 and 6 ms, 34 MB | 245 and 16 ms, 131 MB |
| 100 random texts | 2.3 and 0.1 ms | 10 and 0.2 ms |
| The code of one text | 0.4 and 0.02 ms | 1.5 and 0.06 ms |

| On one core, with four days on a RAM disk | Original | Slim |
|---|--:|--:|
| The month mix, 150 checked queries: CPU p50 and p99; mean bytes read by windows of up to a day | 36 and 859 ms; 35.6 MB | 37 and 976 ms; 35.5 MB |
| `count(*)` with `LIKE '%abc1%'`, which projections answer: 3 hours; a day | 7.9 s; 5.6 s | 11.0 s; 5.2 s |
| The same with `max(ts)`, from rows | 2.3 s; 4.8 s | 4.2 s; 16.3 s |
| `GROUP BY split_part(url, '/', 3)` | 1.6 s; 12.9 s | 2.6 s; 20.6 s |

The mix reads hashes, terms and hot keys, which stay. So slim segments are the default, and `--slim-segments=false` is for those who compute on URLs a lot and have the disk.
The remedy for the last two rows is to evaluate a pattern or an expression once on the day's dictionary, and to translate the result by the map. That is not built.

### Keeping the data safe

- **The name of a slim segment has the digest of its dictionary.** Repair, backup and cleanup thus see the dependency without opening a file. My first design kept the segment's name, and named the dictionary after its column.
  Two copies can choose different key columns, and a repair would then have replaced a dictionary under the segments that need it.
- **The digest is also the dictionary's file ID,** so both copies write the same bytes. A repaired dictionary keeps the day file valid, and two damaged ones combine page by page. It costs a second write of 436 MB.
- **The comparison is exact.** I had planned the row digest, which needs 28 bytes per row and hashes every column twice. Comparing each text through the reader of queries, and a digest of all other sections, is stronger and needs no memory.
  The projections are checked by their build, and no row depends on them.

## Interactions

| With | What happens | Test |
|---|---|---|
| A retry, a late request, a late record, the cutoff, `ADD COLUMN` | None: the extent is sealed, and a day file depends only on its batches | The simulation and the history checker give every sealed extent a day file |
| A retraction | The dictionary keeps the retracted keys, so slim segments stay valid | `TestRetractionRebuildsTheDayFileBesideTheOldOne` |
| A pin, an old snapshot | Every range gets the file, which lists its batches | `TestDayFileServesEveryRangeOfItsExtentAndOutlivesARestart` |
| A drop, another history | The parts are deleted, renamed and quarantined with their copy | `TestDayFileFollowsTheTokenOfItsCopy`, `TestDayFileOfAnotherHistoryIsNeverUsed` |
| A repair | Any stage repairs any other, with any boundaries | `TestRepairCombinesCopiesAtAnyStageOfTheirRewrite`, `TestTwoCopiesWithDamagedDictionariesRepairEachOther` |
| A backup, a restore | It has the dictionary of each slim segment, and no projection. It keeps the full segments that it already has | `TestIncrementalBackupHasTheDictionaryOfEverySlimSegment` |
| A crash at any step | A start verifies a slim segment and its dictionary before it prefers them to the original | `TestCrashAtEveryOperationOfARewriteLosesNothing`, and its twin for repairs |
| A full disk | The rewrite waits. One slim segment is written at a time | `TestFullDiskDelaysARewriteAndLosesNothing`, `TestDayFileYieldsItsSpaceToRecordsAndReturnsWithTheSpace` |
| The memory budget | See above | `TestMergeThatLacksMemoryPreemptsABuild`, `TestBuildThatExceedsTheMemoryLeavesTheSegmentsAndNoPendingWork` |

## Wrong guesses

1. I took a scan of slim texts for a chain of cache misses, and prefetched the buckets. It became 10% slower. The time is in decoding half a bucket for each text.
2. The comparison seemed enough before a deletion. A test removed the dictionary by name while the store had it open: every comparison passed, and the texts would have been gone at the next start. The dictionary is now verified from the disk, by its name, first.
3. I relied on a comment that the codes of a prefetch ascend. Making a third of the segments in the tests of all scans slim found a caller whose codes do not.
4. A verification read page indexes twice: once with a check, and once unchecked within a run of pages. The history checker damaged one in between, in the small parts of a day file.
5. I let a slim segment lend pages to a damaged original, and trusted the verification to reject a wrong result. But a reconstruction computes a new trailer. With the original's trailer lost, it wrote the slim segment under the
   original's name, valid and without its dictionary, and every later repair failed on it. The history checker found that. Only a file with the same header now decides the build, and a verification also opens the segment (`TestSegmentWithoutATrailerIsNeverReconstructedAsASlimOne`).

## Disk space of a build

A build was admitted with the bytes of its segments. One of `month` takes 1.9 times that in scratch files, and up to 1.5 times in parts, and concurrent builds each counted the same free space.
Three of four ran for eight minutes, failed at the reserve of the disk, and then waited an hour, although their own scratch files had freed the space.

| Question | Chosen | Rejected |
|---|---|---|
| The peak | 3.5 times the segments and their key dictionary, minus the finished parts. That is about three times too much for `cdn`. | A model by roles: they are known only once the build has sampled the columns. |
| Scratch files and the 80% | They count. | Only the reserve: they shrink the capacity from which the 90% are computed, so a build could evict day files. |
| Running builds | Their whole reservation, which counts what they have written twice. That only makes builds sequential on a tight disk. | Subtracting it, for a counter that the compactor and the builds would share |
| After a full disk | No delay. The copy records what the build had written, and the next needs a quarter more. A build that filled the disk alone thus waits for more space, and one that another program stopped does not. | A shorter delay, which repeats a build that can never fit |
| `ENOSPC` with free bytes, as without inodes | The delay, because admission cannot see the cause | |

The record is in memory, so a build that exceeds both its estimate and the disk is tried once per start of the worker.

## Memory of a build

A worker with 96 MiB built no day file for 240 records, nor one with 192 MiB for 2 million. The estimate added 24 MiB to every stage, and took each number column for a dictionary of 2^21 values, because it chose no roles.
It now chooses them, and takes the largest stage. The merge of runs has a third of the sort's memory, and the writer of hot keys reuses it. The peak of the live heap at the least memory, in MB:

| Input | Old estimate | New estimate | Dictionaries | Translation | Families |
|---|--:|--:|--:|--:|--:|
| `wide`, 2,400 records | 29.9 | 9.6 | 2.5 | 4.9 | 4.3 |
| `wide`, 10^5 | 46.8 | 27.9 | 11.7 | 5.2 | 15.3 |
| `cdn`, 2.2 x 10^6 | 78.5 | 31.4 | 12.3 | 13.7 | 20.7 |
| `wide`, 2.2 x 10^6 | 79.0 | 33.8 | 14.7 | 7.3 | 21.8 |

Real workers with 192 MiB built the file of 2.4 million records of `wide`, and 33 checked queries were right. A build may have 26% of `--memory`, so a floor remains: about 140 MiB for the smallest extent that gets a file. A full day was not measured again.

## Quarantined copies

They do not accumulate in operation: there is one for each extent and foreign token, until the extent's other copies are verified or it is purged. Those of a history that the catalog does not know stay, because they may be its last copy.
Their day files were kept too, although they are derived, take half of the bytes, and were not evicted from a full disk. A quarantine now removes those.
