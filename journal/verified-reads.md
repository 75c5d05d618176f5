# Verified reads

## Problem

Segments were mapped and verified before their first use. The kernel reloads a mapped page unseen, so one flipped bit on a disk
changed an answer in 102 of 500 trials, and an unreadable block was a SIGBUS at every start. File stamps and leases
([segment-verification.md](segment-verification.md)) could only notice writes by other programs. All figures below are from a
32-core machine that was shared with other jobs, at load averages of 20 to 120.

## Choices

| Question | Options | Choice |
|---|---|---|
| Where a page's checksum lives | After the page; in the page index | In the index. The trailer then authenticates the whole file, and pages stay adjacent for coalesced reads. |
| How a cached page is found | A sharded hash table by file and offset; a slot in the page index | The slot. A hit through `Section.ReadPage` took 9.3 ns. The table was not built. |
| Lifetime of a page | Pin and release; garbage collection | Garbage collection. A kernel cannot use a freed page, but the budget needs headroom for garbage. |
| What counts as reuse in S3-FIFO | Any hit; a hit by another query | Another query. A prefetch and its read, or two rounds, would otherwise protect every page of a scan. |
| Position of the scrubber | A stored cursor; a time of day from the file's name | The name. Nothing is written, and reads are spread evenly. A file whose time falls in an outage waits one more interval. |
| Log records | Checksum of the payload; also of the file, the offset and the sequence | The latter. With equal batch sizes, a page of another log would hold valid records. Records after a damaged one can now be found. |

## Checks

30 random bits of a 600,000-record segment were flipped under a running worker with a cold cache, 83 times. All 415 answers were exact,
none was an error, and the file was replaced each time.

## Conversion

A cluster of release 0.1.0 with 8 million records of `wide` (860 MiB per copy) was reopened with 1 GiB per worker. One copy had a zeroed page, and both workers
were killed 6 s into the conversion. Five answers and their receipts matched afterwards. Converting and merging took 63 s and 76 s of
processor time per copy, and at most 205 MiB. The first query timed out after 30 s. With 8 GiB it took 48 s: one file is decoded by one thread, so only several
files use all cores. At that cost, 60 days of a production worker's two copies take about 30 core-hours.

## Wrong guesses

- "An unreadable log is damage." Running out of descriptors says nothing about the file, and sealed a healthy extent in a test.
- A scenario expected a damaged segment to fail an offline audit. The audit now found the batches in a log whose removal was not durable yet, so the
  scenario went on and damaged the second copy too. It now syncs the directory first.
- The simulated disk failed the reads of a single byte. A repair, which reads sectors, then saw less than the test expected. It now fails whole pages.
