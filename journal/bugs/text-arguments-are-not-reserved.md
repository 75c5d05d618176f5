# Open: the text arguments of an expression are not reserved

- **Found by:** the [check of the limits](../limits-check.md).
- **How it showed:** `rpad` to 1.2 MB inside a long condition had 110 MiB unreserved with `--memory 256MiB` and two threads.
- **Cause:** An evaluation may hold 64 MiB of arguments and 32 MiB of caches on each thread, whatever the budget.
- **Fix:** None was attempted. The guard of an export's page keys treats `too_large` as a property of the record, so a refusal that depends on the free memory could reorder records. It needs an error that no guard catches.
- **Test:** `TestTextArgumentsOfAnExpressionAreReserved` expects the failure.
- **Cost:** None.
