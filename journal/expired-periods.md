# Refusing queries that name an expired period

## Problem

Release 0.1.0 compared only the bounds in `WHERE` with what had expired. With records of November 1 (1,000 bytes, expired) and November 30
(1 byte), asking for November in `HAVING`, in an outer query, under `OR`, or by grouping on the month returned 1. Expressions add countless other
ways to name November, such as `to_char(ts, 'MM') = '11'` or a `CASE` inside a sum.

## Options

| Option | Outcome |
|---|---|
| List the forms that name a period | Rejected: a form that the list lacks is a wrong invoice. |
| Require a lower time bound in every query | Safe, but `SELECT mode(url) FROM requests` would fail on every table with a retention. |
| Drop the partial rows from a result | Rejected: an outer sum would be too small without any sign. |
| List the uses of a timestamp that name no period, and refuse all others (chosen) | A new function or clause is refused until someone shows that it is safe. |

The check follows each value that stems from a timestamp through the plan's steps, across joins and unions. It runs after filters have moved
toward the scan, so `HAVING month = '2026-12-01'` has become a window and passes if December is complete. Generated columns of the time, and
other `timestamptz` columns, count as times.

It refuses some queries that would be right, such as the average of `finished_at - ts` without a bound, or `GROUP BY` day when no record of the partial
day exists. The error names the bound that makes any query pass. `retention_test.go` lists refused forms and admitted ones, each of which must equal
the same query on only the retained records.
