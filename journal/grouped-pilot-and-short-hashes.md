# A pilot round and short hashes for the searches of all groups

This continues [grouped-searches-at-scale.md](grouped-searches-at-scale.md).

## Problem

On 1,000 workers with 10^6 records each, a search for 5,000 customers or 8,640 time buckets took 1.1 to 3.2 s instead of 1 s, and the top 3 sent 1.54% of the raw bytes.
The budget is 30 ms of CPU per worker. **The percentiles now need 20 to 45% less CPU and every query fewer bytes, but only the p95 per customer is within that budget. The top 3 is no faster.**
Nothing here was measured on 1,000 workers.

## Results

144 workers with 10^6 records of `cdn` on 4 cores, which is the test bed's ratio, with its bandwidth limits. The machine was shared, at a load average of about 100.
The two binaries differ only in these changes, without the halved verifiers. Each figure is the median of 3 queries, from three alternated runs; all answers were equal.

| Query | CPU per worker before, ms | After | KB per worker before | After | With half the verifiers | Rounds |
|---|---|---|--:|--:|--:|---|
| Mode per customer | 42, 44, 39 | 39, 36, 43 | 1,119 | 840 | not measured | 4 and 4 |
| Top 3 per customer | 48, 49, 49 | 52, 59, 48 | 1,875 | 1,153 | 1,093 | 4 and 4 |
| p95 per customer | 32, 30, 30 | 25, 24, 26 | 766 | 609 | 551 | 4 and 4 |
| p95 per 10 seconds | 69, 75, 63 | 47, 40, 45 | 1,554 | 1,171 | 1,085 | 4 and 3 |
| p95 per 5 minutes | 28, 20, 21 | 12, 11, 14 | 278 | 101 | not measured | 3 and 4 |

1% of the raw size is 1,115 KB per worker. A group has a seventh of its records on the test bed, so strides and the number of rounds differ there.

On 9 workers with 2 x 10^7 records, the CPU times of all five queries overlap with those before. The p95 per customer takes 4 rounds instead of 5, and that per 5 minutes 3 instead of 4 for three times the bytes (0.14% of raw).
On one worker, the median per customer of `bench/questions` took 80, 85 and 70 ms before, and 79, 77 and 73 after; DuckDB took 82 to 100.

## Designs

Bytes are per worker, and repeat within 1%. Times vary by a quarter between runs, so few changes could be timed alone.

| Design | Result |
|---|---|
| A pilot round on a random eighth of the tasks gives every group its first bracket. | The first samples of the 10-second buckets take 198 KB instead of 488, and the full rounds fall from three to one. |
| The columns of an exchange share one streamed pass for a bracket that covers all large groups, instead of a partition of all rows. | Partitioning was 21% of the profile of the 10-second buckets. The passes are 11%, and the pilot tasks' partitions 3%. |
| A bracket is fetched if that costs less than a further round of probes. If a further round is certain, it gets only the samples that minimize the sum of both rounds. A task may send four times as many samples. | Not timed alone. It is what saves the large workers a round. |
| Small groups list 21 bits of a hash and 3 bits of the count, and a first probe has one byte. | The first round of the top 3 fell from 940 to 511 KB, and that of the mode from 519 to 292. Three alternated runs of the top 3 took 44, 38 and 42 ms against 51, 50 and 38. |
| The mode of a small group takes its residual from the second largest total. | The threshold round has 27 groups instead of 457, and takes 18 ms instead of 150 to 170. The first round grows by 113 KB, and the threshold round loses 57. |
| The verification's reports are compressed with LZ4. | 806 to 577 KB for the top 3, but 5% of all cores' time, which cancels the gain of the short hashes. It is therefore used only where the query would exceed 1% of the raw bytes. |
| The same with S2 | 552 KB and 3.8%. Not kept: the gain does not justify a second form in `wire`. |
| Half the verifiers, each of which repeats the probes to every relay | 5 to 10% fewer bytes, and no measurable change in time |

## What remains

Shares of all cores' time for the top 3, before compression: idle 32%, the tasks' first round 10%, their verification 15%, merges 6%, and the counting round 3%.
The other third is calls, the kernel, the Go scheduler and garbage collection. No function of the search exceeds 2.2%.

The result of the top 3 is about 450 KB after compression. At 10 Mbit/s that is 360 ms into the coordinator, and about as much again to the client. With the counting round, that is the whole second.
zlib's level 6 would give 384 KB, and LZMA 321.

## Rejected by arithmetic

- **Counts by position, without texts.** An exact answer needs each task's text compared with the leader's. Sending the 15,000 leaders down costs more than sending up the 9,000 or so that a task has.
- **Candidates from sampled tasks, with a residual as the proof.** The third key of a small customer has about 300 records on 1,000 tasks, and the residuals of the tasks would add up to 1,000. Their lists must still be merged.
- **Hashes of 16 bits.** About two of 5,000 proofs would fail in every query, which costs two rounds.
- **One call per task.** With 150 KB per task, the relays and verifiers would need more calls among themselves than the grid does.
- **A pass per column.** Each would visit all 3,900 blocks for a few rows, which costs as much as the partition.

## Not done

- The counting round stays, at about 200 ms on the test bed. Counting only the pilot's tasks would need a check that no group is missing, and ranks that verifiers compute.
- The counting round and the search each build the index of the time buckets, at 3% of the profile each.
- A verifier could send its relays a reference to the probes, as it does for the tasks.
