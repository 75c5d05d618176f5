# An IN list with a column compared its constants in another type

- **Found by:** A model tester of SQL and clients.
- **How it showed:** For a `real`, `price IN (0.1, 0.3, list_price)` counted no record, although `price IN (0.1, 0.3)` counted two. With two constant columns of a subquery as the list, it counted records that PostgreSQL does not. A quoted time was read as a date beside a `timestamptz` constant.
- **Cause:** The elements got a common type only if none read a row. PostgreSQL gives one to those that are written without a column, if there are several. Only the inference of parameter types had that rule.
- **Fix:** `findListType` has the rule for both. It also looks into the `ORDER BY` of an aggregate, and at the references of a subquery instead of its bound inputs. A mixed list stays an OR of equalities, so a list whose types do not change keeps its plan. A generated column of evaluator version 0 keeps the old rule.
- **Test:** `TestMixedValueListsMatchPostgres`, `TestOutdatedGeneratedColumnComparesEachElementOfAMixedListByItself`.
- **Cost:** A list with a constant column of a subquery is an OR of equalities instead of a set.
