# Two loaders mixed their `--set` values in one load

- **Found by:** a model tester. The same mistake for files was found while fixing it.
- **How it showed:** 15,788 records of an object had one value, and 44,212 the other.
- **Cause:** Both used one load ID: that of a failed attempt for an object, and that of the first record for a file. The catalog took the second loader's first range for a retry, since its digest covers only the input.
- **Fix:** A failed attempt of other options is not reused. The catalog refuses a duplicate range with other options.
- **Test:** `TestScenarios/retried_options`, `TestConcurrentCommandsDoNotMixTheirOptionsInOneLoad`
- **Cost:** None.
