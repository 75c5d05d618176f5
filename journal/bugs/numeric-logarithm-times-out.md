# log, ln and power of a numeric time out on 200,000 values

- **Found by:** A model tester of SQL and clients.
- **How it showed:** `avg(log(bytes / 1024.0))` of 200,000 distinct values exceeded 30 s with one thread per worker on a loaded machine. PostgreSQL 15 took 3.8 s.
- **Cause:** Package apd computes a logarithm by Halley's method, with a decimal exponential in each step. `log` also computed the logarithm of its base for each row.
- **Partial fix:** Each call of `log` caches the logarithm of its base by precision, so no digit changes. It now allocates 1,012 times per row, instead of 2,067, and `ln` 1,003 times.
- **Still open:** The query still timed out at a load average of 76, and took 30.0 s at one of 40. The remaining work is within apd, and another algorithm could change a last digit. A cast of the argument to `float8` takes 0.1 s.
- **Test:** `TestNumericLogComputesTheLogarithmOfItsBaseOnce`, `TestCachedBaseChangesNoDigitOfANumericLog`. `TestNumericLogarithmAndPowerNeedFewOperations` counts allocations, and expects the failure.
