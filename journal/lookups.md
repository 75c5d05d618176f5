# Joins with lookup tables

## Problem

An invoice needs accounts and prices, and a report needs the country of an address. Release 0.3.0 joined only grouped results of one table, up to 100,000 rows a side, so users pasted `VALUES` lists or joined in a spreadsheet.
A month of daily usage had 159,442 rows and was refused. The plain bill of 5,000 customers describes 45 million rows.

The goal: a query through a lookup of 5,000 rows takes at most 1.5 times the same query on the stored column, and one through 500,000 networks at most twice a `GROUP BY` of the address.

## Options

| Option | Verdict |
|---|---|
| A join operator on the workers | Rejected without a trial: each search for modes, rankings and percentiles would need it, and no index would serve it. |
| Join after grouping, on the coordinator | Right for sums, impossible for a mode or a percentile by account. Kept as one rewrite. |
| The lookup as a constant of the plan | 19 MB for 500,000 networks, in every request of every round. |
| Expressions that search lists, which travel by digest | Kept. Those 19 MB cross the coordinator's link once, and the next query moves 3.9 KB. |

Keys, ranges and networks share one encoding, a sorted list of disjoint slots. A hash table would be faster for equal keys, but a scan probes only each dictionary entry, and in ascending order, so the search starts at the previous hit.

**Binding.** The aim was a plan that is complete before anything runs. That was reached only for statements without subqueries, which are bound once.
In the others, the binder still runs each subquery, after a dry pass has accepted the whole statement. Skipping that pass took `BenchmarkParseAndBind` from 228 to 242 µs and 660 allocations to 165 to 176 µs and 475 (three alternating runs, busy machine).

What stands in the way is that a subquery's value decides the relation, and not only the scan:

| Value | Decides |
|---|---|
| Whether a lookup has a repeated key | An `Expand` step, and so the position of every later cell |
| A scalar subquery | Constant folding, and so whether a condition can fail, where it may move, and whether a key is a time bucket |
| The arguments of `LIMIT` and `generate_series` | The steps themselves |
| Each round of a recursion, each row of a correlated subquery over `VALUES` | A new binding of the body |

A logical plan could therefore hold only typed expressions per clause. Filters, groupings, windows and joins would all be built in a second stage, which splits nearly every function of the binder. That was not attempted.

**The bill.** `subjects CROSS JOIN intervals LEFT JOIN totals` is recognized, and becomes the grouping of `totals` with each aggregate padded to the number of intervals.
That keeps the answer only if the subjects and the intervals are distinct, and the join equates every key of `totals`. The first is checked on the computed rows; otherwise the rows are built.

## Measurements

`SEED=7 REPEATS=7 bench/targets.sh L1`: three one-thread workers with 1 GiB, no result cache, cached lookups. Each figure is the median time through the lookup over that on the stored column, measured in alternation.
The machine had a load of 55 to 70 on 32 cores, so differences of 30% are noise.

| Query | 3 x 10^5 records: HTTP | PostgreSQL port | 10^7 records: HTTP | PostgreSQL port | Its time, ms |
|---|--:|--:|--:|--:|--:|
| Mode of one account | 1.10 | 1.09 | 0.93 | 1.04 | 31 |
| Mode of a plan with 1,250 customers | 0.65 | 1.07 | 0.92 | 0.93 | 68 |
| Sum with `IN (SELECT ...)` | 1.30 | 1.04 | 1.08 | 1.05 | 31 |
| Sum by account | 1.36 | 1.52 | 0.78 | 0.76 | 78 |
| Top 10 accounts | **2.42** | **1.91** | **3.98** | **3.14** | 47 |
| Median by account | 1.48 | 0.95 | 1.24 | 1.31 | 593 |
| Mode by account | 0.88 | 1.02 | 0.78 | 0.73 | 1,029 |
| Bill by account | 1.02 | 1.05 | 1.14 | 1.15 | 985 |
| Count by country, networks | 0.66 | 0.66 | 1.15 | 0.95 | 1,880 |
| The same, ranges | 0.43 | 0.43 | 1.04 | 1.25 | 1,873 |

- The top 10 misses the goal. The stored column's search skips the light customers, whereas any of them can belong to a leading account, so all are counted.
- A profile of it, at 3.5 times the stored column's, has 85% in the workers' count per customer, which matches the keys of many small segments at about 100 ns each. The join takes 6%.
  Decoding those keys in blocks gained under 10%, and was dropped. The goal needs about 20 ns, and so a numbering of the keys that segments share, as a day file has.
  On three warm day files of 2 x 10^7 records, the medians of 41 alternating runs were 12.3 and 9.1 ms, or 1.35 times.
- An earlier run of the small input gave 0.82 and 1.13 for the sum by account.
- The baseline of networks returns only the number of its groups. The first query after a change of that table takes 1.5 to 2 s longer.
- A lookup of a million networks on nodes with 2 GiB took 4.6 s at first, and then 0.26 s, for 1.2 million records.

## What failed

- **A key set of thousands of intervals was slower than the probe that it replaced.** The filter searched each dictionary once per interval. A median by account took 7.2 times the stored column's, a mode 2.6 and the bill 2.8. One merging pass over intervals and dictionary fixed all three, and took the filter by plan from 291 to 38 ms.
- **The smaller table is not always the lookup.** With 300,000 records and 500,000 networks the records became one, which has no key for `<<=`, and the cross product exhausted the memory. Only the benchmark's small input showed it. The side with more usable keys now wins if both fit.
- **The invoice multiplied each record.** `sum(bytes * price)` now becomes a sum of `sum(bytes) * price`: 64 ms for 600,000 records. `sum(bytes / 1e9 * price)` still takes 1.2 s, because the scale of each quotient depends on its value.
- **Grouping before the join is a guess.** It pays for 5,000 customers and not for millions of addresses, and the catalog has no distinct counts. The early grouping is therefore tried first, and gives up when its groups outgrow the tree.
- **`DROP COLUMN` showed an added and dropped column in the snapshots before its addition.** One assignment read a slice element and deleted it, and Go ran the deletion first. The test of old snapshots began after the first `ADD COLUMN`; the history checker found it in its first run with the new steps.
- **An idempotency key was not enough for `INSERT`.** A second coordinator computed another `now()`, so a retry got a conflict although the rows were stored. The key also belongs to one table and has no send time. Accepting that conflict as a duplicate would have fixed only the first case.
- **A `date` column escaped the check of expired periods**, which listed the timestamp columns. `WHERE day >= ...` returned a partial sum.
- **`--replace` of a lookup was tested only with an absolute path.** With a relative one, a file whose rows had all changed was refused. A file without records succeeded and kept the old rows; it is refused now, because a failed export also leaves one.
- **Exports of a join with a repeated key worked only by accident**, as the single expansion of `unnest`. An inner join adds a filter after it, and was refused. Expansions and filters treat each record alone, so any sequence of them is paged now. Groups and windows over such a join are still refused above 100,000 records.

## Interactions

| With | Outcome |
|---|---|
| A retry | `INSERT` takes its idempotency key from the request ID, so it is stored once through any worker. Views and `DROP COLUMN` are deduplicated like other catalog commands. A new request is a new batch. |
| A request an hour late | The first attempt of an `INSERT` records its table and its `now()`, or its failure, as the result of the request. A late one is thus refused like any command, and none reaches a later table of that name. |
| A retraction, a late record | They change the table's batch ranges, which are in the key of the cached lookup. |
| The expiry cutoff | A lookup of a partly expired table is not cached, and its times are refused as join keys and wherever a step reads them. A join on periods that begin before the cutoff is `expired`. |
| A pin or an old snapshot | Lookups, views and columns are those of the snapshot. A pin does not block `--replace`, but still blocks `DROP TABLE`. |
| `ADD COLUMN` | A view keeps the columns that its tables had, so `*` and unqualified names keep their meaning. |
| A drop and a reused name | A view blocks the drop of what it reads. A column that is added again has a new ID, and reads NULL. The purge of a lookup removes the rows of the receipts that joined it. |
| A repair | None: a lookup is read by an ordinary query, and its cache key names no replica. |
| A backup and a restore | Views and dropped columns are catalog records, and travel with it. |
| A crash | Attachments are only caches. A restarted worker fetches them again. |
| A full disk | `INSERT` retries on other workers until its timeout. Not tested. |
| The memory budget | A query reserves the rows of a lookup, its index and its attachments, and fails with `too_large`. Unused attachments are evicted. |

The history checker sends `INSERT`, `DROP COLUMN` and views of a join under faults. The simulation has none of them.
