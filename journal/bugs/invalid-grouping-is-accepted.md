# Some calls of GROUPING that PostgreSQL rejects are accepted

- **Found by:** A model tester of recent fixes.
- **How it showed:** PostgreSQL 15 rejects an argument that only has the value of a key, an argument that is no key in an unreachable branch or an unused window, and a quoted or qualified function name. shardstat answered these statements.
- **Cause:** The arguments were checked after subqueries are inlined, constants are folded, and `COLLATE` and unused expressions are dropped. The parser treats `GROUPING` as a function.
- **Fix:** `checkGroupingCalls` checks the name, and compares the syntax of each argument with that of the keys: their columns, functions, numbers and collations. It ignores what PostgreSQL's parser may normalize, so that no valid statement is lost. Of 40,000 generated statements, it rejected no valid one, and 28,011 of the 34,438 invalid ones now fail. Receipts are exempt.
- **Test:** `TestGroupingThatPostgresRejectsIsRejected`, `TestArgumentOfGroupingIsRejectedForItsSpellingOnlyIfPostgresRejectsIt`, `TestReceiptWithAGroupingThatPostgresRejectsIsAnswered`.
- **Cost:** None.
- **Open:** An argument with the same parts as a key is still accepted if it has the key's value, as `NOT (x IS NULL)` for `x IS NOT NULL`, or is never evaluated (`TestGroupingOfAnotherNotationOfAKeyIsRejected`). Comparing notations would reject valid statements, because `x NOT IN (1)` is the key `x <> 1`. Beside `JOIN ... USING`, only the values are compared.
