# Equal health checks refused a grown file, and the advised remedy counted it twice

- **Found by:** a model tester.
- **How it showed:** The logs of two shards got only the same health checks between two loads. The second was refused, and its own `--source`, as the message advised, gave 312 rows for 212.
- **Cause:** [The unstored part](grown-file-repeated-another-shard.md) was compared alone, and the message was that for a file without a load.
- **Fix:** The refusal of a grown file advises only `--as-new` or a retraction.
- **Open:** The file is still refused (`TestGrownFilesOfTwoShardsMayGetTheSameHealthChecks`). Two exemptions were built and removed:
  - Comparing the whole file with the load inside their common times exempted an extract with one line out of order.
  - Exempting a load with a line that the file's stored part lacks exempted an extract from `tail -c`, and 1,000 lines that were appended to the wrong log. A model tester showed that both counted twice without a message. Only a threshold would tell those from health checks.
- **Test:** `testdata/continuation.txt` in `internal/ingest/loader`.
- **Cost:** None.
