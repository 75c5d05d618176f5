# NULL sums that rank first

`ORDER BY sum(x) DESC` puts the keys without any value first, and no weight bounds them. A key that has only NULLs on one task usually has a value on another,
so the search must refute each such *candidate*, unless it finds k NULL sums early in key order. A top 10 sent 2.7 to 8.6% of the raw size for one key, and 15% for two.

## Options

| Option | Result |
|---|---|
| Before, one key: pages of candidates, each verified on all tasks | Every task sent a whole page, of which the merge kept a twentieth, and every task with a value returned the key. After 6 pages it shuffled. |
| Before, two keys: a candidate weighs the maximum | More than 224 candidates sent the ranking to the keyed exchange. |
| Intersect hashes of the candidates with those of keys with values | Not built. A NULL sum that shares its hash with another key would be lost. |
| Hashes, and one keyed digest over all refuted keys | Only designed. It would cost a few bytes per candidate, but answers would rest on a digest instead of full keys, and hashes lose the key order that ends most searches on their first page. |
| **Full keys, each sent about twice** | Kept. A page ends where the first task's list ends, so no listed key is wasted. Long pages go to one task, then to twice as many in each round. |

Steps of the kept design, on 4 workers with 20,000 records, 20% NULLs and no NULL sum (1% is 13,276 bytes):

| Step | One key | Two keys |
|---|--:|--:|
| Pages that grow 8 times, and growing sets of tasks | 21,196 | 20,702 |
| Deflate from 256 bytes instead of 4 KB; pages 4 times what the tasks could list before | 12,874 | 15,498 |
| Tasks omit their own NULL totals from a verification (one key had that from the start) | 12,874 | 15,230 |

## Measurements

Percent of the raw size, and rounds, for 1,000,000 records with exponent 1 and `--memory 64MiB`, in one process. *Guarded* gives every key a value. The last step above is not included.

| Workers | URLs | NULLs | One key | Two keys | Top URL of 20 customers |
|--:|--:|---|--:|--:|--:|
| 20 | 10,000 | none | 0.04, 2 | 0.04, 3 | 0.07, 3 |
| 20 | 10,000 | none, 90% zeros | 0.04, 2 | 0.04, 3 | 0.07, 3 |
| 20 | 1,000,000 | 1% | 0.05, 4 | 0.05, 4 | 0.11, 6 |
| 20 | 1,000,000 | 10% | 0.05, 4 | 0.04, 4 | 0.10, 6 |
| 20 | 10,000 | 1%, guarded | 0.15, 7 | 0.19, 8 | 0.20, 8 |
| 20 | 10,000 | 10% | 0.49, 16 | 0.61, 15 | 0.67, 18 |
| 20 | 10,000 | 30%, guarded | 1.05, 18 | 1.32, 24 | 1.52, 23 |
| 100 | 1,000,000 | 10% | 0.18, 6 | 0.16, 6 | 0.64, 15 |
| 100 | 10,000 | 1%, guarded | 0.54, 12 | 0.67, 13 | 1.00, 14 |
| 100 | 10,000 | 10% | 2.16, 22 | 2.98, 30 | 4.71, 46 |
| 100 | 10,000 | 30%, guarded | 4.48, 28 | 40.86, 61 | 44.26, 62 |

Logs with a long tail have many NULL sums, and end on the first pages. The bytes follow the pairs of a task and a key without a value if NULL sums are rare, so thin workers and many NULLs still exceed 1%.
In the last row, the pages that fit the memory ran out, and the keyed exchange followed.

On 8 worker processes with 1,200,000 records, 300,000 URLs and 5% NULLs, all workers together, as the mean of 10 runs on a shared machine:

| Ranking by a sum | Bytes before | After | CPU ms before | After |
|---|--:|--:|--:|--:|
| Two keys | 15,970,218 | 9,936 | 873 | 161 |
| Top URL of each customer | 12,606,155 | 34,886 | 517 | 82 |
| One key | 20,970 | 12,999 | 52 | 50 |
| The same three without NULLs | 10,025, 15,417, 9,908 | 9,852, 17,185, 10,027 | 124, 36, 26 | 132, 35, 28 |

## A lower bound

A task that has only NULLs for a key must establish that another task has a value for exactly that key. A test of equality that never errs transfers as many bits as the key has, so each such pair costs one full key, whatever the protocol.
A model of the tables above, with 10,000 URLs of 16 random bytes each, gives:

| Workers | NULLs | Pairs of a task and a key without a value | Their bytes, in percent of the raw size | Measured above, one key |
|--:|--:|--:|--:|--:|
| 20 | 30% | 20,157 | 0.48 | 1.05 |
| 100 | 10% | 19,635 | 0.47 | 2.16 |
| 100 | 30% | 61,863 | 1.49 | 4.48 |

So a better protocol could move the limit by a factor of 2 to 5, and there was no time for one. Only an answer that rests on digests could remove it.

## Conditions

| Step | Keeps the answer if | Checked by |
|---|---|---|
| A page | It has every key of its range that lacks a value in its records. A merged range ends at the first end. | Keys with one value on one task, or none, against the reference: `TestRankingsWithNullSumsEqualTheReference` |
| Refuting a candidate | The full keys are equal. | The same test with hashes that lack 30 or 36 of their bits |
| Accepting a candidate | The sets of tasks together have every part, and the driver's hash of a key is that of the scans. | The same test. A task fails the query if the hash of one of its own candidates does not find it. |
| Ranking the other keys with `NULLS LAST` | All NULL sums are known, or k of them. Otherwise the earlier search runs. | The same test with small rounds, and the check of plans |
| A shuffle without NULL sums, if fewer than k sums are positive | The first k keys were counted exactly. | The same test with a filter for NULLs and negative values |

Retractions, expiry and old snapshots only change a task's records, and every round is a pure function of those. Day files with NULLs leave a ranking of groups to the segments, as before.
