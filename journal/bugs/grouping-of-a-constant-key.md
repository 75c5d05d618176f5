# GROUPING of a constant key got a false error

- **Found by:** A model tester of recent fixes.
- **How it showed:** `GROUPING(x)` under `GROUP BY x`, where `x` is a subquery's constant, failed as if `x` were no key.
- **Cause:** A check for grouping sets, where equal constants can be different keys, also ran for a plain `GROUP BY`.
- **Fix:** It runs only for grouping sets. There, a constant argument such as `GROUPING(5)` gets the stand-in of its key, if that is the only key with its value and is spelled alike. Of 19,695 valid generated statements, 15,089 are answered, all as by PostgreSQL 15, and no invalid one is.
- **Test:** `TestGroupingOfAConstantKeyIsZero`, `TestGroupingOfAConstantKeyOfGroupingSetsIsAnswered`, `TestGroupingOfConstantKeysMatchesPostgresOrIsRefused`.
- **Cost:** None. `GROUPING(2)` under `GROUP BY 1 + 1` was 0 until [the syntax was checked](invalid-grouping-is-accepted.md).
- **Open:** A constant is still refused if several keys have its value, or its key has another spelling (`TestGroupingOfOneOfTwoEqualConstantKeysIsAnswered`). PostgreSQL's choice then depends on which casts its parser drops.
