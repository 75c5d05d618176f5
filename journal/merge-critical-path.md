# The merges on a ranking's critical path

## Problem

On [1,000 workers](where-the-time-goes.md) a top-1,000 spent 33 ms between its last task and the driver, and 10 ms in the driver. Both follow the slowest task, so no hedge hides them.
In the wide tree a row's aggregator merges 32 lists, and then the driver merges 32 more, each on one core and twice per query.

`BenchmarkCriticalPath` in package `topk` runs those merges for 1,024 tasks in 20 regions, with Zipf 0.9 and the URLs of `cdn`. It leaves out the network.

| Top-1,000 | Lists x entries | Bytes received | Least time |
|---|---|--:|---|
| A row: hashes, then keys | 32 x 5,000; 32 x 650 | 2.0 MB | 0.5 ms at 3 ns per hash; 1.2 ms to decompress 1.7 MB of URLs |
| The driver | 32 x 16,000; 32 x 1,500 | 5.1 MB | 1.5 ms; 2.6 ms for 3.9 MB |

## Changes

ms for a top-1,000, three runs each on a busy 2.1 GHz Xeon. The first series has few garbage collections (`GOGC=1500`), and the second `GOGC=400`.

| Change | Driver | Row | Kept |
|---|---|---|---|
| None | 20.3, 20.4, 19.2 | 10.3, 10.8, 10.7 | |
| Sparse hashes are added in an ordered hash table, instead of by five passes of pairwise merges | 14.0, 16.4, 17.0 | 7.3, 8.2, 8.8 | yes |
| A list is shortened by the existing quickselect and loops without branches, instead of a radix selection of its own | 20.1, 20.2, 20.9 | 9.9, 10.3, 10.2 | yes, because it deletes code |
| The portable Rice decoder in two passes, to spare registers | 22.6, 22.2, 22.4 | 11.6, 12.2, 12.3 | no |
| Second series: none | 20.9, 21.4, 21.2 | 11.5, 11.8, 12.0 | |
| The table and quickselect | 18.6, 17.4, 17.2 | 8.1, 8.0, 8.0 | |
| **Those, and one buffer for all decompressed lists** | **15.8, 16.0, 15.8** | **7.1, 7.3, 6.9** | yes |

Together that is 23 ms instead of 33, and four times the least. No function has over an eighth of what remains.

The table's hash function is linear in the prefix, so reading its slots in order gives the sorted sum. Clients choose URLs, and so can choose clustered hashes.
An insertion therefore probes at most 64 slots, after which that chunk is merged pairwise (`TestMergeOfClusteredPrefixesEqualsNaiveSums`). Sums that may reach 2^64 are merged pairwise too.
The table has at most 1 MB, keeps nothing between merges and changes no message, so retries, retractions, snapshots, repairs and crashes do not meet it.

## Fewer keys to verify

On 100 real workers a top-1,000 verified 1,600 to 2,700 keys, and that round was half of the slowest queries. The planner took the k-th *excess* for the bound, which lacks the residual of every task that listed the key.
A key that is popular everywhere thus loses nearly the whole residual, and a regional one almost none of it.

| Option | Outcome |
|---|---|
| A lower bound beside each excess | Exact, but a second number in every list and merge. Not built. |
| Add a fixed share of the residual | Right only for one mixture of global and regional keys. |
| Learn the share from earlier queries | The candidates would depend on a driver's history. |
| **Measure it: each aggregator of tasks compares its first and its last list** | Kept, for counts with k >= 256 on large tasks. The estimate rises by three quarters of the shared part. |

The benchmark verifies 1,351 keys instead of 1,517. On the 100 workers, with other query seeds, an unfiltered verification sent 3.9 to 5.9 MB (median 4.3) instead of 5.3 to 7.2 (6.0), and none of 47 needed a second one for this reason.
The overlap only chooses the first batch, so the proof is unchanged. If the two lists are not typical, one more round verifies the rest (`TestOverlapOfListsShortensTheVerification`).

## Not kept, and not built

| Option | Why not |
|---|---|
| Package `keyindex` instead of a map for the keys | The same 35 ns per key, and one more copy of each. |
| Rows keep 10 hashes per rank instead of 16 | 17% fewer bytes to the driver, but 6% more keys that every task verifies. With 6 it is 25% and 19%. |
| Tasks list 3 hashes per rank instead of 5 | 46% more keys to verify, at 8 per rank in the rows. |
| Merge the early replies while the late ones are due | Each merge raises the residual, so the candidates would depend on the order of arrival, and a dashboard's verification would miss its cached result. |
| Send a digest of a task's texts instead of the texts | An answer would then rest on a hash. |

## Wrong guess

That the Rice decoder was slow for lack of registers. Its vector kernel ends at gaps of 15 bits, and these have 26, but the second pass cost what the registers saved.
