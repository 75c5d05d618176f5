# Keys of grouping sets

## Problem

A grouping set makes its missing keys NULL, so it matters which key an expression reads even if two have one value. PostgreSQL 15 decides that after its planner has simplified both.
Release 0.3.0 emulated those simplifications in order to refuse where they mattered: cast merging, negation, factoring of `HAVING`, and truth tables to prove some refusals needless. Each test round found another rule.

## Options

| Option | Verdict |
|---|---|
| Keep emulating 15 | Its results include values of an arbitrary record, which nobody should match. |
| Match bound values | `x` and `x COLLATE "C"`, or two equal constants, become one key. |
| Match as written, and refuse nothing | PostgreSQL 18's parser does that. Its planner still sorts by the wrong one of two equal keys, and reads one key for another that simplifies to it. |
| **Match as written, and refuse lookalikes** | One rule for expressions and one for sort keys, neither of which predicts a result. |

Two expressions are lookalikes if they have the same type, collations and invariants: the set of columns, constants, comparisons up to negation, and calls. The clauses are bound twice, because `GROUP BY` can name select items.

## Measurements

The generators of `test/postgres/grouping_*_test.go` draw keys that are respellings of each other on purpose. With 4,000 statements each (seed 9), against the binary before the change:

| Generator | Same answer | Newly answered | Newly refused | Other answer |
|---|--:|--:|--:|--:|
| Ordinary keys | 4,000 | 0 | 0 | 0 |
| Constant keys | 1,481 | 395 | 0 | 0 |
| Collations | 1,593 | 1,497 | 0 | 0 |
| Logic over keys of different sets | 1,638 | 2,028 | 84 | 0 |
| Sorts on equal keys | 2,630 | 721 | 285 | 0 |
| Nested logic | 1,714 | 773 | 721 | 1 |
| Equivalent keys | 1,454 | 434 | 780 | 1 |

The new refusals have keys such as `c` and `NOT c` together. One changed answer is of a statement that PostgreSQL rejects, and the other reads `(a AND b) AND c` as its parser does.

### Opposite tests

Of 96 handwritten statements, the first rule refused 7 that 0.3.0 had answered, such as `ROLLUP (size >= 3, size) HAVING size < 3`. PostgreSQL turns a test into its opposite only below `NOT` or in `x = false`,
so in a query without those, two single tests with different operators are no lookalikes. That leaves 2 of the 7: `a OR b` sorted beside `a AND b`, and `date_trunc('month', ts::date)` beside `date_trunc('month', ts)`.
On 5,000 statements that were made of opposite and mirrored tests, the answers rose from 639 to 1,456, all equal to PostgreSQL 18's. It still refuses 1,160 of those that 0.3.0 answered alike.

## Wrong guesses

- Version 18's parser takes each literal for an equal literal key, so `count(*) + 1` looked as if it would be NULL beside the key `1`. It is only if the input has no record. That is a defect, and the test asks version 15 there.
- A flat set of ingredients made `size / 2` a lookalike of `size / 2 / 2`. Calls are nested now; only logic and comparisons are flat.
- Version 18 was expected to be a clean reference. It fails with `wrong phnullingrels` on some windows over `VALUES`, which the tests skip.
- A column that `USING` merges is the same key as its side's column. The first version had them apart, and gave other NULLs.

## Interactions

The keys are matched in the binder, from the statement and the table's columns alone. Retries, late requests and records, retractions, repairs, backups, crashes and full disks therefore do not reach this code.

| With | Result |
|---|---|
| A receipt of 0.3.0 | A form that is still answered verifies. One that is now refused fails with that refusal, not with a mismatch. Both were seen on a data directory of 0.3.0. |
| An old snapshot, `ADD COLUMN`, a reused name | The statement is bound to the columns that the snapshot resolves, like any other. Not tested with grouping sets. |
| The memory budget | The clauses are bound twice. Not measured. |
