# The last bit of `exp` and `power` can differ from PostgreSQL

- **Found by:** A model tester of SQL, the PostgreSQL port and the console.
- **Symptom:** `exp(2.467::float8)` differs from the result of the GNU C library.
- **Cause:** shardstat returns the nearest double, and PostgreSQL that of its C library.
- **Fix:** Open, because no result equals PostgreSQL's on every machine. The GNU C library (2.36) picks its code by the processor: on one x86-64 machine, `exp` of the 40,000 multiples of 0.001 from -20 to 20 differed in 24 cases with and without FMA (`GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-AVX2,-FMA4`), and `pow` in 21 of 40,000. `exp(8.911)` is 7413.070463444622 with FMA and 7413.070463444623 without.
  More precision cannot help: e^2.467 is 11.78703265894112117..., whose nearest double shardstat already returns. The nearest double differs from the FMA variant in 27 of those cases. A port of the variant without FMA would still differ from it in 24, be less accurate, and change the answers of existing receipts. Only a copy of the library's coefficients and of its compiler's choice of FMA instructions would match one variant.
- **Test:** `TestExpHasTheLastBitOfTheCLibrary`
- **Costs:** None.
