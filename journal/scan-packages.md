# One package per scan operator, and one type per invariant

## Problem

`query/scan` had 90 files and six jobs that only file name prefixes told apart, and each job could reach into the state of the others.
Two invariants on which exactness rests were written several times: rank narrowing in `rank`, `grouped` and `keyed`, and the
residual bound in `topk` (once for buckets, once for keys) and `grouped`. Sorted day files would have added another copy of each.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the filter lives | In `scan`, or below it | In `rowfilter`, which imports `scan`. The shared fixtures need `scan.Input`, so the filter's internal tests could not otherwise import them |
| Package names | `totals`, `values` and so on, or the algorithm's name plus `scan` | `topkscan`, `rankscan` and so on. The short names collide with the algorithm packages and with many local variables |
| The registry of top-k windows | In `topkscan`, with a new parameter for every caller, or in `scan` behind an interface | The interface. A worker already passes one `Spiller` to all its scans |
| The entries of a bound list | Each caller's own struct with accessor methods, or a generic `Entry[T]` | `Entry[T]`. Go calls a type parameter's methods through a dictionary, which would put a call in the loop over entries. The accessor version was not built. The price is `entry.Item.hash` for `entry.hash` |
| Merging bound lists | Shared, or in each encoding | In each encoding: counters by prefix, a map by key and a table by hash. `weightbound.List` states the rule, and its property test applies it |
| The rank in `keyed` | Relative to the bracket, as before, or absolute | Absolute, so that all three searches use `narrowing.Target` unchanged |

A program based on `go/types` did the split. It exported a name only if another package used it, and checked every selector for a
renamed member that would hide an embedded one. That found one case that would have compiled: `likePattern.matchText` would have
become `MatchText` and called itself. The first list of exports also showed where jobs read each other's state, and small methods
such as `Aggregation.AddRows` and `PatternMatcher.IsGroupEvaluated` replaced those accesses.

`summaryscan.leaderList` has the guarantees of a `weightbound.List`, but keeps its own entry type and is never shortened by a deduction.

## Checks

Seven mutations of `narrowing` and `weightbound` (off by one, a missing comparison, an addition that wraps) each fail their property test.
There is no new operation and no change of a format, so the history checker and the simulation need none.

The table compares the best of ten alternating runs, on one core of a machine at a load of about 20 to 30 that has no instruction counter.

| Benchmark | Cases | After / before, geometric mean | Range |
|---|--:|--:|--:|
| `scan`: `Query` and `UniformScan`, CPU time, 2 tasks of 400,000 records | 101 | 1.02 | 0.88 to 1.51 |
| `aggregatescan`: `Aggregate` | 11 | 0.89 | 0.66 to 1.03 |
| `topk`: `SplitBuckets` | 1 | 0.97 | |
| `sql`: `OuterPercentile`, whose code did not change | 1 | 1.07 | |

These times are mostly noise: an earlier set of three runs gave 0.94 for the first row, with other outliers, from 0.53 to 1.63.
The machine code is better evidence that inlining across packages changed nothing. The scan packages have 123,754 instructions
against 123,565, and 1,329 direct calls among themselves against 1,325. The only new call inside a loop is `MatchPattern`, once per
text that a pattern has to read. Allocations per query are equal within 2% or one allocation. `grouped` and `keyed` have no benchmarks.
