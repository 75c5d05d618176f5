# The texts and caches of an expression were not reserved

- **Found by:** the [check of the limits](../limits-check.md).
- **How it showed:** `rpad` to 1.2 MB inside a long condition had 110 MiB unreserved with `--memory 256MiB` and two threads.
- **Cause:** An evaluation may hold 64 MiB of arguments and 32 MiB of caches on each thread, whatever the budget.
- **Fix:** Computed arguments beyond 4 MiB are reserved until the evaluation ends. The guard of an export's page keys passes that refusal on, since it is no property of the record.
  Counting inputs and constants too would have taken the pool's mutex for each row that is compared with a long list.
  Each cache reserves an estimate of its parsed form before it parses, beyond 1 MiB for a whole program, until `Program.Release` or the end of the reservation. An automaton is reserved after each search, which adds its states.
  A write reserves both from its batch. A refusal fails the batch, and never quarantines a record or stores a NULL, so what is stored does not depend on the free memory.
- **Rejected:** A lower limit on the caches, which would parse a long `IN` list again for each row. The sizes of the texts as the estimate: a `LIKE` pattern takes 40 bytes for each percent sign, and a set up to 96 for each element.
- **Test:** `TestTextArgumentsOfAnExpressionAreReserved`, `TestCachedPatternsOfAnExpressionAreReserved` for each kind of cache, and `TestGeneratedColumnReservesItsTextsAndQuarantinesNoRecordForALackOfMemory`.
- **Cost:** An addition and a comparison for each argument. Three nested calls on a short text took 110 to 137 ns instead of 110 to 130, in four alternating runs. A cache hit costs nothing more, and a regular expression one comparison.
  A statement or a batch whose caches do not fit [with one thread](../expression-threads.md) now gets 413.
