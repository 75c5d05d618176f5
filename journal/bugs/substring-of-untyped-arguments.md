# `substring` read two untyped arguments as positions

- **Found by:** A model tester of SQL.
- **How it showed:** `substring(x, '1', '2')`, also with two undeclared parameters, returned two characters. PostgreSQL 15 returns NULL.
- **Cause:** PostgreSQL prefers its overload with a pattern and an escape character, which shardstat lacks.
- **Fix:** The call is refused, except in a generated column of an earlier release or to repeat a receipt.
- **Test:** `TestSubstringWithTwoUntypedArgumentsIsRefused`, `TestOnlyAnExistingGeneratedColumnMayHaveAnUntypedSubstring`.
- **Cost:** Such a statement needs a cast or `substr`.
