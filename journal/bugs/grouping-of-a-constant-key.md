# GROUPING of a constant key got a false error

- **Found by:** A model tester of recent fixes.
- **How it showed:** `GROUPING(x)` under `GROUP BY x`, where `x` is a subquery's constant, failed as if `x` were no key.
- **Cause:** A check for grouping sets, where equal constants can be different keys, also ran for a plain `GROUP BY`.
- **Fix:** It runs only for grouping sets, and reports `unsupported`. There, `GROUPING(5)` stays refused; no fix was attempted.
- **Test:** `TestGroupingOfAConstantKeyIsZero`; `TestGroupingOfAConstantKeyOfGroupingSetsIsAnswered` expects the refusal.
- **Cost:** `GROUPING(2)` under `GROUP BY 1 + 1` is now 0, although PostgreSQL rejects it.
