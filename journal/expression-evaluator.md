# One expression evaluator, and a plan of steps

## Problem

Release 0.1.0 evaluated constants in the binder, and knew only columns, time buckets and `coalesce` elsewhere. Most ordinary questions
about top values and percentiles were refused. Expressions are needed in four places: constant folding, scans, the write path and
the result. Four evaluators would disagree on PostgreSQL's details, such as the scale of a quotient.

## Evaluator

| Option | Outcome |
|---|---|
| Vectorized kernels | Added later for numbers, see [derived columns](derived-columns.md). At first not built: a scan evaluates once per distinct input, and errors must count only for selected rows, which needs a mask in every kernel. |
| A tree of closures over a tagged value (chosen) | One function definition serves all four places. |

Time per evaluation, from `BenchmarkDerivedColumn` on a shared machine at a load of about 30 on 32 cores (single runs):

| Expression | First version | Now |
|---|---|---|
| `split_part(url, '?', 1)` | 41 ns | 27 ns (unchanged code: this is the noise) |
| `size * 8 / latency` | 49 ns | 54 ns (unchanged) |
| `url ILIKE '%bot%'` on 107 bytes | 408 ns | 100 ns, by folding case 8 bytes at a time into a reused buffer |
| `network(set_masklen(url::inet, 24))` | 211 ns | 227 ns (unchanged) |
| `round(size / 1e6, 1)` | 3.2 us | 2.3 us |

`numeric` is slow because each operator decodes and encodes its order-preserving key. That encoding lets scans group, rank and compare
numerics as plain text. The planner avoids most of the cost instead: it applies a non-decreasing function to the result of `min`, `max` or a
percentile, and inverts integer and time functions in conditions by bisection with the evaluator itself.

`1.0` and `1.00` are equal but print differently, so the scale is a suffix of the key. A key whose scale may vary is grouped by
`trim_scale`, and printed as the group's `min`.

Go's `math.Log10` is a rescaled `Log2`, and its `Exp`, `Log` and `Pow` are not correctly rounded and have per-architecture code. A histogram by
`floor(log(x))` must agree among workers and with PostgreSQL, so these are computed in double-double arithmetic: 400 ns instead of a few.

## Plan

| Option | Outcome |
|---|---|
| Nested queries, each with its own projection (0.1.0) | Recognizing top-k would need a case for each way to nest the same question. |
| A flat list of steps, with select lists kept symbolic (chosen) | Subqueries merge by substitution, filters move toward the scan, and one pattern per shape finds it however it is written. |

Substitution can double an expression at each level, so the binder charges every node to a budget. The first budget did not charge for a
`SELECT` itself: with 50 `WITH` queries that each use the previous one twice, the test of all limits took 50 s. It now takes 1.3 s.

Top-k is a permission to omit groups, not an operator: the steps rank again. A driver that returns too many groups is slow, never wrong.

The steps of 95th-percentile billing took 2.3 us per row of the subquery. Not sorting rows before a grouping, hashing, and selecting the rank
instead of sorting brought that to 0.26 us together (`BenchmarkOuterPercentile`, same machine).

## Checks

`test/postgres` draws typed expression trees and whole analyses. More than 100,000 of them found no different value, and four kinds of
different outcome, all about when an error is raised: PostgreSQL folds a strict call of NULL, fails on a bad constant inside `coalesce`, reads nothing for `LIMIT 0`,
and does not evaluate the left side of `IN` for an empty subquery. All four now agree. Fuzzing found one panic, on the operator `!`.
