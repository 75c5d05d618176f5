# After interleaved retractions, each column of a keyed exchange repeated all spans

- **Found by:** the [check of costs](../cost-check.md).
- **How it showed:** With every second batch retracted, a `HAVING count(*) > 30` on 32 MiB took over 70 CPU s, against 0.7 s with few retractions.
- **Cause:** A slice had up to 128 columns, and the request of each listed the task's 10,000 spans. The driver counted only the operation in its limit on the requests. They exhausted the memory, so it narrowed the slices, which multiplied the requests again.
- **Fix:** The spans count toward that limit, and a column has at least 32 bytes of entries per span. The query takes 0.4 s.
- **Test:** `TestManySpansDoNotMultiplyTheBytesOfAKeyedExchange`.
- **Cost:** None below 16,000 spans per task with the recommended memory.
