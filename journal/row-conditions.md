# Tokens for some tables and rows

## Problem

Any token read every customer's records, so a CDN could not let a customer check its own bill, and a shipper's token on an edge machine could query everything.
The goal: a restricted token gets no value or count of other rows on any route, and its queries are as fast as with the condition written out.

## Where the condition goes

| Option | Verdict |
|---|---|
| A filter step on the table's relation, in `bindNamedRelation` | The planned hook, not used. Filters are moved, made late by the early aggregation and reordered, so each rewrite would have to keep this one first. |
| A separate field of the plan, which each scan applies | Rejected without a trial: a scan or a cache key that forgets the field leaks, and no projection or index would serve it without further work. |
| **First conjunct of `Query.Filter`, added in `planFilter`** | Every plan passes there after all rewrites. Workers and caches need to know nothing, and the plan equals that of the written condition, which a test compares. |

A derived column fails a query only for a record that matches the conjuncts before it. That rule existed for guards such as `size > 0 AND 1 / size`, and now also protects hidden rows.
It does not protect them from the condition itself, so a condition that can fail is refused.

Two paths evaluate an expression on inputs that no selected record has: a day file on its whole dictionary, and the search for the steps of a step function. Both discard an error, but a day file
then falls back to rows, which takes visibly longer. `DerivedColumn.IsConfined` turns both off for an expression that can fail. That is the only difference from the written condition's plan.

## What else depended on other rows

| Channel | Treatment |
|---|---|
| Routes | Closed unless listed in `isOpenToRestrictedTokens`. A test sends every registered pattern. |
| Statistics | The whole struct is zeroed after the log and the metrics have read it, so a new field is withheld too. |
| Errors | Messages from workers name shards and count bytes. Only `invalid_input` passes; the others keep their code. |
| The lookup side of a join | It followed the tables' total sizes, and shows in `EXPLAIN` and in the order of rows. A table with a condition and a time column now counts as the larger one. If that does not decide, the visible records are counted. |
| Receipts | A receipt stores the grants that it used. A reader needs equal grants, not the same token, so a rotated token still verifies old bills. |
| Views | A view's text can hold constants about other customers, so it needs its own grant. |
| Time, snapshot IDs, the bound of expired data | Not hidden, and documented. A snapshot ID is a Raft index, and the bound can be the time of a purged record. |

## The grant

It is in the tokens file, for the reasons in [access-control.md](access-control.md), with the IDs of the table and of the condition's columns. The role field is `read,restricted`, which makes earlier releases refuse the file.
A subquery in a condition would need rights on another table that the holder lacks, and would put that table's rows into `EXPLAIN`. It is refused.

With "each `--where` belongs to the preceding `--table`", `--table a --table b --where c` would silently expose all of `a`. One condition therefore applies to all tables, and a public table needs `--where true`.

An ingest token cannot run `shardstat ingest`: the loader exports stored records to find overlaps.

Two ingest tokens of one table were tried against each other on real processes. A reused key or producer sequence with other records gets 409, which names the first batch or the next sequence number. With equal records it is a duplicate.
With `dedup=record`, an ID that one token sends to the other's shard first makes the other's record a duplicate. Loads, retractions and queries get 403.
Scoping identities by token would end that, but a retry with a rotated token would then count twice, and each ID of a shard is promised to be stored once. They stay the table's.

## Measurements

Two workers, 2.25 million records of which the customer has 250,000, HTTP with `no_cache`. Each figure is the median of 101 restricted queries over that of 101 with the condition written out, in alternation. The machine had a load of about 100 on 32 cores.

| Query | Segments | Day files | Its time, ms |
|---|--:|--:|--:|
| Mode | 0.96 | 1.09 | 2.8 |
| Median | 0.97 | 1.01 | 2.7 |
| Top 10 by bytes | 1.00 | 1.01 | 2.9 |
| Sum through two joins | 1.03 | 0.98 | 2.8 |
| `GROUP BY substr(url, 2)::int` | 1.01 | **1.42** | 4.6 |

The last row is the cost of `IsConfined`. It grows with the customer's rows, and was not measured on a month.
On the same data and on a cluster without the other customers, exports of 250,000 rows as CSV and Parquet, large groupings and the `too_large` refusals were equal byte for byte.

## What failed

- The role and the user came from two lookups. A reload between them would have given a revoked token an empty, and so unlimited, restriction. There is one lookup now.
- `ParseExpression` ignored text after the expression, so `customer = 'a' size < 5`, which lacks an `AND`, would have been a weaker condition.
- The pass that ignores retention copied a table field by field, and would have dropped the condition.
- After `DROP COLUMN` and `ADD COLUMN` of one name, an old snapshot lists both, and the condition of a receipt was ambiguous. The end-to-end test found it.

## Interactions

| With | Outcome |
|---|---|
| A retry, a late request | The token is checked at each attempt, and request IDs include it. |
| A retraction, a late record, a repair, a crash, a full disk | None: the condition is part of the filter. |
| The expiry cutoff | Both are conjuncts. A condition that bounds the time is a window, and is refused once it starts in expired data. |
| A pin or an old snapshot | The grant must hold in that snapshot and now. A column that is newer than the snapshot is NULL, and so hides the rows. |
| `ADD COLUMN` | The token sees the new column. |
| A drop and a reused name, `DROP COLUMN` | 403. An undrop under the same name restores access. An unrestricted token still verifies the receipts. |
| A backup and a restore | IDs and receipts travel with the catalog, so the tokens file stays valid. |
| The memory budget | The refusal keeps its code and loses its numbers. |
| A reload of the tokens | Sessions use the new grants at their next statement. An export ends if its grants have shrunk or changed. |
