# The merge of a wide table exceeded --memory, again after each restart

- **Found by:** a model tester of the storage.
- **Symptom:** With 1,000 columns and 256 small batches, workers with `--memory 256MiB` reached 439 MiB. Under a limit both copies were killed in a loop.
- **Cause:** The estimate counted only the columns that are encoded at once. A merge also keeps the descriptors of every column of every input, about 1 KB each.
- **Fix:** The estimate includes them, so the planner merges fewer inputs at a time. A merge that waits for memory keeps no input open. The build of a summary reserves its inputs before it opens them.
- **Test:** `TestTheMergeEstimateCoversTheOpenedInputsOfAWideTable`.
- **Cost:** Small batches of a wide table pass through more merges on a small budget.
