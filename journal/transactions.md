# Schema changes in a transaction

## Problem

On the PostgreSQL port, `BEGIN READ ONLY; DROP TABLE t; ROLLBACK` dropped the table and sent a warning afterwards. Settings also ignored the implicit
transaction of a multi-statement message, so `SET LOCAL timezone` was lost, and a `SET` before an error survived. Both changed which records a query counted.

## Options

| Option | Result |
|---|---|
| Refuse schema changes in any transaction block | Safe, but psycopg and SQLAlchemy open a block by default, so their documented `CREATE TABLE` and `commit()` would stop working. |
| Transactions in the catalog | Later statements of the block would need a private view of the catalog, for a feature that the product uses a few times a year. |
| **Hold one change until the commit, and refuse what follows it** | A rollback, an error or a lost connection has no effect, and the usual pattern works. An error of the change arrives at the commit, as a deferred constraint's does. |

The cost is that `DROP TABLE t; CREATE TABLE t (...)` in one message is now refused, before any effect.
