# SQL front end

## Problem

Queries must have PostgreSQL's answers, and one binary serves as coordinator and as each of 1,000 workers on a machine,
so a parser must cost nothing in a process that never calls it.

## Parser

| Option | Outcome |
|---|---|
| PostgreSQL's grammar compiled to WebAssembly | Not tried here. An earlier prototype is reported to have needed 2 s and 285 MB at first use, and to have panicked on a 5,000-term expression. |
| participle | Not tried. Precedence needs a struct per level, and a nesting limit and errors that name a feature would be written around it anyway. |
| Recursive descent (chosen) | Parsing and binding a filtered top-k query took 40 µs on a busy machine, and its plan has 156 bytes. The few regular expressions compile at first use. |

`AND` and `OR` are n-ary nodes, so 20,000 terms cause no recursion, and the height of every node is checked as it is built.
40 s of fuzzing (2.1 million inputs) found no panic and no unclassified error.

## Conditions become key intervals

The binder pushes `NOT` to the leaves and merges all tests of one column into one set of key intervals. Workers therefore
know nothing of types, time zones or three-valued logic. `size > 1.5`, `NOT IN (1, NULL)` and `LIKE '/a%'` need no kernel of their own.

A function of the time column, such as `ts AT TIME ZONE 'America/New_York' >= '2021-11-07 01:30'`, is not monotonic: that
example matches two separate intervals. Moving the conversion to the constant side would give a wrong count for one hour a
year. Instead the binder finds the preimage by binary search on each side of the nearest transition. The same closure
evaluates constants, so the two cannot disagree. Chains that would cross two transitions are refused.

Go's `time.Date` picks the other instant for a skipped midnight, so `calendar.Zone.ToInstant` implements PostgreSQL's rule.

## The 95th percentile of five-minute traffic

A special function would have been shorter to write, but nobody could check its answer on another database. The query is
therefore standard SQL, `generate_series LEFT JOIN` a grouped subquery. The cluster computes the subquery, and the driver
runs the outer query on its rows. That small row-at-a-time evaluator also serves as the reference in tests.

On the Apache log of May 2015, from its first interval to its last, the percentile is 6,427,059 bytes with empty intervals
as zero and 102,186,201 without.

## Differential test

The generator draws times around the transitions of six zones, among them a skipped midnight, a repeated midnight, a
30-minute change and a skipped day. Against PostgreSQL 15.18, 35,000 queries on an in-memory executor and 28,500 on a
cluster gave no difference. The list of edge cases found one: `1e308::float8 * 10` gave infinity instead of an error.

The generator avoids the known differences. Its doubles are multiples of 1/8, and its fractions are those whose nearest
double is not above them.

## psql's \d

Answering psql's catalog queries for real needs joins, `CASE`, regular expressions and a dozen system tables. The server
instead recognizes those queries by their select lists. That depends on psql's text, so a test runs the real psql (version 15 so far).

## Superset

Superset 4.1.2 was driven through its REST API against a cluster and PostgreSQL 18 with the same 3 million records: four statements of SQL Lab and six charts with a series limit gave equal data, and Stop ended a blocked query.
It takes 1.5 GB to install, so the tests replay its statements instead. Stop is `pg_terminate_backend` from a second session. The function only records its argument, and the port closes that session after a `SELECT` has succeeded,
because `EXPLAIN` and a repeated binding evaluate it too. Process IDs are random: behind a load balancer, a sequential one would name another session of the same token on another coordinator.

## Zone rules

Workers compute `date_trunc` groups, and at first each read its host's zone database, so two releases of it gave wrong groups silently. Sending the rules
in the plan would add 1 to 2 KB to every leaf request. A checksum alone would refuse queries whenever two hosts are patched at different times. Nodes
now read only a database in the binary, and the plan carries the checksum of one zone's rules, which differs only during an upgrade that changes that zone.
The cost is that new rules need a new binary.
