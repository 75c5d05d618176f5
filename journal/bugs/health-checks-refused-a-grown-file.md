# Equal health checks refused a grown file, and the advised remedy counted it twice

- **Found by:** a model tester.
- **How it showed:** The logs of two shards got only the same health checks between two loads. The second was refused, and its own `--source`, as the message advised, gave 312 rows for 212.
- **Cause:** [The unstored part](grown-file-repeated-another-shard.md) was compared alone, and the message was that for a file without a load.
- **Fix:** A load is exempt if it has a line that the file lacks, within the times of the stored part and before those of the new part. The refusal of a grown file advises only `--as-new` or a retraction.
  The first attempt compared the whole file with the load inside their common times. It was dropped, because one line out of order at the beginning of an extract would have exempted that extract.
- **Test:** `testdata/continuation.txt` in `internal/ingest/loader`.
- **Cost:** One more parse of the file for each load that would refuse it. A load whose lines are all in the file, as those of a standby with only health checks, still refuses it.
