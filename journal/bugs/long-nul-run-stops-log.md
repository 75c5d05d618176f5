# More than 1 MiB of NUL bytes made a log unloadable

- **Found by:** a model tester of the loader.
- **How it showed:** The load failed with "record is longer than the limit", even with quarantine.
- **Cause:** The length checks counted the padding that a crash leaves.
- **Fix:** Padding of any length before a line is skipped, and at the end of a file it is left for the next run. A line that up to 64 MiB of it interrupts is a bad record.
- **Test:** `TestLongRunsOfNULBytesAreSkipped`.
- **Cost:** None.
