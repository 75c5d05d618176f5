# The last bit of `exp` and `power` can differ from PostgreSQL

- **Found by:** A model tester of SQL, the PostgreSQL port and the console.
- **Symptom:** `exp(2.467::float8)` differs from the result of the GNU C library.
- **Cause:** shardstat returns the nearest double, and PostgreSQL that of its C library.
- **Fix:** Open, and not attempted. It needs a port of the algorithms and tables of one C library.
- **Test:** `TestExpHasTheLastBitOfTheCLibrary`
- **Costs:** None.
