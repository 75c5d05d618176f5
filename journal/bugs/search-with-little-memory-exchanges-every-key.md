# With little memory, HAVING and rankings with ties exchange every key (partly open)

- **Found by:** [the check of costs](../cost-check.md).
- **How it showed:** On 32 MiB, 8 times the records took up to 48 times the CPU time. The answers are right.
- **Cause:** The search gives way to the keyed exchange, which sends every key. `HAVING count(*) > 3` on flat URLs sends 343 bytes for 12,800 records, 519 for 51,200, 1.2 MB for 102,400, and 4.7 MB for 400,000. So the cost has one step, and is linear after it.
  A part whose list exceeds its share of the verifier's memory raises its residual to 1, and the residuals of all parts then add up to more than the minimum.
- **Fix:** A group with one ranked column gets one sweep of package `topk` for the keys that reach the minimum, or the k-th total that its pilot estimates. A sweep that cannot prove its list leaves the group to the exchange.
  On 4 million flat records in segments, on a busy machine:

  | Query | Memory | Before | After |
  |---|--:|--:|--:|
  | `HAVING count(*) > 3` | 128 MiB | 46 MB, 2.4 CPU s | 0.8 MB, 0.6 CPU s |
  | `HAVING count(*) > 30` | 32 MiB | 47 MB, 3.4 CPU s | 0.2 MB, 0.5 CPU s |
  | `rank() <= 1` | 128 MiB | 47 MB, 3.0 CPU s | 1.0 MB, 0.7 CPU s |
  | `rank() <= 1` per customer | 128 MiB | 46 MB, 2.5 CPU s | 3.2 MB, 0.7 CPU s |
  | `rank() <= 100` per customer | 32 MiB | refused after 7 CPU s | 2.5 MB, 1.0 CPU s |

- **Rejected:** A top-k search for the k-th total before the sweep: it resolves ties that the sweep then lists anyway, and the last query took 1,430 rounds and 7 CPU s.
  Slices of hashes within the search for all groups were not built: each slice would hash all keys of a part again, which is quadratic.
- **Open:** Several ranked columns, time buckets, groups after the 16 largest, and a ranking whose search for NULL sums has given up.
- **Test:** `TestHavingAndTiesOfOneKeyWithLittleMemorySendNoOtherKeys`; `TestHeavyGroupsMatchNaiveTwin` and `TestSearchesForAMinTotalEqualTheReference` compare the answers with naive ones.
  `TestHavingWithLittleMemorySendsBytesInProportionToTheRecords` expects the failure for two columns. Its earlier query, with one, now sends 7.8 KB instead of 1.2 MB. That is still 23 times the bytes of an eighth of the records, which need no sweep. A second model found the new test's first limit 79 times too high; it is now twice the bytes of each query.
- **Cost:** Two rounds before an exchange that the pilot predicts, and one sweep before one that it does not.
- **Attempts:** There was no time to try a fix for the open case before release 0.5.0.
