# Identical connections got different time zones

- **Found by:** a model tester of the clients.
- **How it showed:** With `TimeZone` and `options=-c timezone=...` in one startup message, as pgJDBC sends them, a pool returned two sums for one month.
- **Cause:** Both went into one map, which was applied in its random order.
- **Fix:** Options apply in their order, with their escapes, and then the parameters. Two spellings of a parameter with different values are refused.
- **Test:** `TestStartupParametersOverrideOptions`.
- **Cost:** None.
