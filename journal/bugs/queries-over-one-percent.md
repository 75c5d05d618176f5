# Some queries send over 1% of the raw size

- **Found by:** the journal and the documents.
- **How it showed:** 3.0% for a top-1,000 at exponent 0.4, and 4.8% for a top-100 at 0.2. Small tables, many small groups and many percentiles exceed 1% too.
- **Status:** Partly fixed for percentiles. A change was built and run for each of the other three, and none reached 1%. No lower bound was proven for their inputs.

The figures are from the tests in `driver/network_share_test.go`: 8 workers in one process, with every answer checked. They have 200,000 records, so 1% is 64,000 bytes, except for the small table.

## Many percentiles

- **Cause:** The sample size and the fetch limit applied to each percentile, so a round's bytes grew with their number. 21 percentiles of text sent 6.7 KB in the sample and 124 KB in the fetch. Wide integers had the same cause.
- **Fix:** If the probes of a round could fetch over 1% of the records, they divide one sample, by at most 8. Only the stride of a probe changes. An answer still comes only from exact counts or a complete bracket, so it cannot depend on that.

| Divisor of the sample | 21 percentiles, KB | Rounds | 99 percentiles, KB |
|---|--:|--:|--:|
| 1 (before) | 131 | 2 | 626 |
| 2 | 68 | 3 | not run |
| 4 | 42 | 3 | not run |
| 8 (kept) | 38 | 3 | 153 |
| 16 | 35 | 4 | 130 |
| 32 | 39 | 6 | 148 |

- **Tests:** `TestPercentilesOfTextSendUnderOnePercent` (2.0% before, 0.6% now) and `TestPercentilesOfWideIntegersSendUnderOnePercent` (1.7%, 0.6%). `TestPercentilesThatDivideOneSampleMatchNaiveTwin` checks answers, also with misleading samples.
- **Cost:** Further rounds. On 6 worker processes with 300,000 records, 24 of 48 checked queries took three rounds instead of two, and sent 13 to 89% fewer bytes. A single percentile or task is unaffected.
- **Open:** Each percentile still costs about 1.5 KB here, so 49 send 1.2% and 99 send 2.4%. `TestNinetyNinePercentilesSendUnderOnePercent` expects the failure.

## Flat top-k

At exponent 0.2 the 100th count is 9 over 8 workers, so keys that occur once on a worker matter. Of 171 KB (2.7%), the threshold round sends 150, the verification 13 and the first two rounds 8.

| Attempt | Threshold round, KB | Later rounds, KB | Share |
|---|--:|--:|--:|
| 17-bit buckets in the threshold round | 87 | 41 | 2.1% |
| 16 bits | 65 | 96 | 2.6% |
| 15 bits | 43 | 446 | 7.8% |
| `residualShare` of 0.6 or 0.8 instead of 0.45 | 150 | 13 | 2.7% |
| 1.2, after which a sweep is needed | 27 | 335 | 5.8% |

None was kept: a threshold round that fits 1% prunes too little. For 24 workers, coarser buckets, ideal entropy coding and omitting single occurrences on some workers were only modeled;
8 of 32 settings gave a result, at best 2.8% and 4.4%. `TestFlatZipfianTopKSendsUnderOnePercent` expects the failure.

A protocol that names every key of a worker once cannot fit either. A worker has about 22,000 of the 100,000 keys, and such a set has an entropy of about 9 KB, even with a free dictionary and without counts.
Seven of those and the verification take 76 KB of the 64 allowed.

## Small table

For 8,000 records, 1% is 2,560 bytes. A top-100 sends 1.6 KB in its first round and 34.7 KB in a shuffle (14.2%), which the planner prefers below 128 KiB. A sum sends 650 bytes, and a mode 873.

| Attempt | KB | Rounds | Share |
|---|--:|--:|--:|
| `shuffleBytes` of 0 | 17.1 | 4 | 6.7% |
| The same with first lists of 1,024 buckets | 11.9 | 2 | 4.6% |

Neither was kept: in both, the verification alone sends 6.5 KB (2.6%). `TestSmallTableSendsUnderOnePercent` expects the failure.

## Many small groups

A mode for each of 10,000 groups of 20 records sends 2,074 KB (32.4%): 139 to count the groups, 870 for heavy hitters, 14 for a threshold and 1,051 to verify.

| Attempt | KB | Share |
|---|--:|--:|
| Groups of up to 65 records are sent whole, without a round of hashes | 3,169 | 49.5% |
| The verification is compressed for integers too | 1,536 | 24.0% |

Neither was kept. 1% is 6.4 bytes per group for all workers together, which is less than one 8-byte key, and counting the groups alone takes 2.2%. `TestManySmallGroupsSendUnderOnePercent` expects the failure.

## Second attempt: compression

Deflating lists from 256 bytes on had halved the [search for NULL sums](../null-sums.md). To bound what it could gain here, each request and reply was deflated at level 9 on the simulated network.

| Query | KB | Deflated, KB | 1%, KB |
|---|--:|--:|--:|
| Flat top-k | 171 | 171 | 64 |
| Flat top-k on four times the records | 265 | 265 | 256 |
| Small table | 36 | 35 | 2.6 |
| Many small groups | 2,074 | 570 | 64 |
| 99 percentiles | 152 | 74 | 64 |
| 99 percentiles on four times the records | 167 | 84 | 256 |

Only the percentiles came close, so four changes of their reports were built:

| Attempt | KB | Share |
|---|--:|--:|
| Front-coded text samples | 131 | 2.1% |
| Deflated reports | 100 | 1.6% |
| Both | 92 | 1.4% |
| Both, and a sample divisor of 16 | 96 | 1.5% |

None was kept, since none reaches 1% and each costs every percentile some CPU time. The bytes of the percentiles and of the flat top-k grow far more slowly than the table, so both exceed 1% only on tables of up to some tens of MB here.
