# The text of a numeric result exceeded the memory

- **Found by:** a model tester.
- **How it showed:** 16,000 arrays of 100 times `1e999` passed 1 GiB with `--memory 512MiB`.
- **Cause:** A result was reserved by the size of its keys. The key of a numeric omits leading and trailing zeros.
- **Fix:** `value.Type.CountExpansionBytes` gives the difference. Results and the batches of an export reserve it, Parquet counts it toward a row group, and a cast of an array to text checks it first.
- **Test:** `TestTextOfANumericResultIsReserved`.
- **Cost:** One pass over the numeric columns of a result.
