# A grouped exchange on a wide grid waits for the memory of its own requests

Fixed. It is the remainder of [exchange-waited-for-its-own-requests.md](exchange-waited-for-its-own-requests.md).

- **Found by:** a model tester of memory limits.
- **How it showed:** `SELECT customer, mode(url) FROM t WHERE uid IN (32,000 values) GROUP BY 1` on 25 or 36 idle workers with `--memory 64MiB` takes 1 to 2 s in some runs, and 12 s or its timeout in others. With 256MiB it passed 15 of 15 runs. No answer was wrong.
- **Cause:** `requestMemoryFactor` assumes one request per role, but a relay holds one per verifier and a leaf one per column. `limitColumns` and `limitVerifiers` ignore the size of the filter.
- **Test:** `TestRequestsOfAWideGroupedExchangeFitAWorker` checks the planned columns and verifiers, because the wait itself depends on the order of the calls.
- **Attempt:** `groupedCluster.RunRound` limited both counts to `max(1, (getAvailableBytes/2/(3*scope bytes) - 2) / 2)`. On 25 workers that shared 5 cores, the query then took under 2 s in 7 of 7 runs, and timed out in 7 of 7 without the limit. A mode per `uid` with the same filter timed out in 7 of 7 runs either way, for a cause that was not examined. A percentile per customer took 2 rounds instead of 7, which suggests that its search was refused and replaced by the exchange of all values.
- **Why it was removed:** `Sizes.MaxRoundBytes` assumes that every task is a verifier, and `runProbes` divides a round by at most 64. With few verifiers among 1,000 workers, queries that are answered today could be refused. That was not measured. A fix must reduce `MaxRoundBytes` together with the two counts.
- **Fix:** The same limit, in `newGroupedCluster`, where `MaxRoundBytes` now counts only the verifiers that remain. The rounds are then divided before any node refuses one. The mode per `uid` was not run again.
