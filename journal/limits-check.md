# The check of memory and cancellation at the limits

## Problem

Each loop had to remember to reserve its memory and to check its context. Model testers found eight statements that took up to five times `--memory`, although an earlier release had fixed the same kind.
Unit tests with small budgets pass, because a missing reservation refuses nothing.

## Design

`test/limits` composes statements from clauses whose sizes are small or up to their documented limit, and sends them to one coordinator and two workers with `--memory 256MiB`.
While a statement runs, it forces collections, and subtracts the reservations and the page cache from the reachable heap. It then cancels the statement, and waits until no goroutine computes for it.

| Option | Result |
|---|---|
| Nodes in the test's process | Not built. They would share one heap, and one bug would end the test. |
| The resident size | Not used. It depends on the collector, and names no cause. |
| **The heap profile of real processes** | It names the allocating functions, so most failures needed no further search. About one statement in 3 s on a busy machine. |
| A tolerance of 25% of the budget | Many reports of 64 to 80 MiB. Some were garbage from the time of the collection, or a buffer during its growth. |
| **A tolerance of 38%** | This is what the budget leaves beside the reservations and the cache. An allocation that grows with the statement still exceeds it. |

A warm-up repeats an earlier statement, and first counted as the work of a canceled one. Its CPU time is now left out. Its memory is not, so a report can carry a later seed than its cause.
The default run only requires the work to end. Longer runs limit its CPU time to 2 s, which depends little on the machine's load.

## On the code before the fixes

The author knew the eight bugs, and so their dimensions, but the generator has none of their statements. Its first version failed for 121 of 1,000 statements with the lower tolerance.
The second chooses large sizes, series and groupings more often, and failed for 36 of 400 with the higher one.

| Known bug | First version | Second version |
|---|---|---|
| Long keys in a search for leaders | found | found |
| Percentiles of many groups | missed | found |
| A list of patterns: memory, and work after the cancellation | found | found |
| The rows of a join on the coordinator | missed | found in `Join.Apply`, for a `FULL JOIN`; the profile does not tell which loop |
| References to a large expression | found outside a join; missed in `ON` | missed in `ON` |
| Binary numeric parameters | found | found as work after the cancellation |
| Open transactions | found | found |
| The text of numerics | missed | missed: it drew such arrays, but with too few rows or so many that they were refused |

It also found these, before or after the fixes: the leaders on the driver and [their requests](bugs/long-candidate-keys-exceeded-memory.md), [text extremes](bugs/text-extremes-exceeded-memory.md),
[cached key cells](bugs/cached-key-cells-exceeded-memory.md), [many aggregates](bugs/many-aggregates-exceeded-memory.md), [row memberships](bugs/expanded-columns-exceeded-memory.md),
the pair tables of a hundred keys, 2,048 long entries of a keyed exchange between two reservations, a lowercase buffer for each `ILIKE` pattern, and no check of the context in the binding of an array parameter or the planning of a long `OR`.
The last five have no test of their own.

## Mechanism

`Allowance.Add` reserves and checks the context, and `memory.GrowSlice` allocates through it. A loop that uses them needs nothing else. Buffers whose size is known only afterwards are covered after each bounded step.

Reserving every cell of a list of groups was wrong. It added 375 KiB to a query with 3.5 MiB, whose exchange then got `overloaded` in 3 of 12 runs. Only the cells beyond the width of the merged table are reserved, with 0 failures in 24.

## After the fixes

Of the last 560 statements, 5 failed. Three were the pair tables, and pass now. One was the text arguments below. One had 100 MiB beyond its reservations in the results of a derived column; [that is garbage](#seed-5029).
A further 30 statements on the earlier code, selected for arrays of long numerics and for conditions of joins, did not show those two bugs either.

On 300 equal seeds, 11 statements that the earlier code had answered failed. Four were rankings per group, and are answered again. One timed out on the busy machine, and passed when repeated.
Four are sessions with megabytes of uncommitted SQL or of savepoints. Two double a column 16 times, and are refused with 256 MiB.

The workers' CPU time for six queries on 13 million records, in units of 10 ms, alternately and on a busy machine. The later build has other changes too.

| Query | Before | After |
|---|--:|--:|
| Top-100 with a pattern | 8, 10, 7 | 9, 7, 8 |
| A mode per customer | 182, 171, 148 | 162, 140, 156 |
| Three percentiles per customer | 100, 101, 100 | 106, 105, 102 |
| A sum and `max(url)` per customer and hour | 62, 77, 66 | 84, 61, 66 |

## Seed 5029

This statement takes 44 maximums of `url || n` on texts of 60 KB. In 30 more runs on a busy machine it passed, with at most 67 MiB unreserved in 2,176 samples, against a tolerance of 97. The largest site of those samples was the buffer of a derived column's results.
A build that logged that buffer showed it growing by a quarter at a time up to 37 MiB, which allocates 186 MiB in all. A sample counts the arrays that are allocated during its collection, so a slow collection can count several.
At most two are reachable: the reserved one, and its successor until the reservation that follows the append. That is 37 MiB beyond the reservation for each thread, which is within the tolerance.
With `GODEBUG=gcstoptheworld=1`, which allows no allocation during a collection, the maximum of 2,844 samples was 52 MiB. The product was not changed. Doubling would leave less garbage, but would reserve up to twice the results.

The default run later failed once at a load of 200, in the same buffer: 122 MiB reachable and 9 MiB reserved. So the sample had also missed the buffer's reservation, which it read only before and after the collection.
The reservations are now read throughout the collection; the tolerance and the seeds are the same. On release 0.4.0, the earlier version reported seven of seeds 1000 to 1149, and this one reports six of those when each runs alone. Neither version reports the seventh alone, which had the allocation site of the statement before it.
Running the nodes with `gcstoptheworld=1` was tried and undone: a node of 0.4.0 that exceeded its budget no longer answered, so the check timed out instead of naming the allocation.

## Reservations that refused too much

The check runs one statement at a time, and accepts any refusal. So it missed four regressions: [concurrent percentiles](bugs/concurrent-percentiles-waited-for-each-other.md),
[patterns of a top-k](bugs/patterns-slowed-a-top-k.md), [row memberships](bugs/row-membership-was-refused.md) and [repeated bindings](bugs/repeated-bindings-kept-their-reservations.md).
Eight concurrent rankings per group, or tables of text extremes, still get 429 or 504 with 256 MiB. They did so before the reservations too.

## What remains

These have a fixed bound, but no reservation:

- the first 1 MiB of the [caches](bugs/text-arguments-are-not-reserved.md) of one expression, and the first 4 MiB of its arguments, for each thread;
- the rows of a merged table of groups, up to 64 MiB and their text extremes, and the encoding of a leaf's table;
- the rows of the leaders of a ranking per group, up to what one query may reserve. Keeping their reservation refused rankings with 180,000 leaders that had been answered with 256 MiB;
- the text extremes in a verifier of the keyed exchange, which are as large as its reserved input;
- a decoded plan, at about 160 bytes for each node of its expressions.

The check has no day files, no concurrent statements and only two workers.
