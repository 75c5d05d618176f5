# Partly open: the texts of an expression were not reserved

- **Found by:** the [check of the limits](../limits-check.md).
- **How it showed:** `rpad` to 1.2 MB inside a long condition had 110 MiB unreserved with `--memory 256MiB` and two threads.
- **Cause:** An evaluation may hold 64 MiB of arguments and 32 MiB of caches on each thread, whatever the budget.
- **Fix:** Computed arguments beyond 4 MiB are reserved until the evaluation ends. The guard of an export's page keys passes that refusal on, since it is no property of the record.
  Counting inputs and constants too would have taken the pool's mutex for each row that is compared with a long list.
- **Open:** A write attributes each error of a generated column to its record, so it reserves nothing. Neither do the caches: a program has no end at which it could return them, and a lower limit would compile patterns again for each row. No fix was attempted for these.
- **Test:** `TestTextArgumentsOfAnExpressionAreReserved`. `TestCachedPatternsOfAnExpressionAreReserved` expects the failure.
- **Cost:** An addition and a comparison for each argument. Three nested calls on a short text took 110 to 137 ns instead of 110 to 130, in four alternating runs.
