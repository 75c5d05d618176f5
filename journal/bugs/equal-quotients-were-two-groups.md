# Equal quotients with different scales were two groups

- **Found by:** a model tester, from the code.
- **How it showed:** `x / 1e24` gave 2 with 20 decimal places for 2e24 - 1, and with 16 for 2e24. They were two groups, and two distinct values.
- **Cause:** The planner assumed that the value of a quotient by a constant determines its scale. That fails for dividends of over 15 digits.
- **Fix:** Such a key is normalized as any other numeric is. A mode gets its scale back by multiplying and dividing again.
- **Test:** `TestEqualQuotientsWithDifferentScalesAreOneValue`.
- **Cost:** A grouping by such a quotient, or its mode, computes a second derived column. Rounded quotients such as `floor(x / 1e3)` are not affected, nor are [most quotients of an integer](quotient-key-lost-its-pruning.md).
