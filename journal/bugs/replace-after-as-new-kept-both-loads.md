# `--replace` after `--as-new` kept both loads

- **Found by:** a model tester of the loader.
- **Symptom:** A corrected file was loaded with `--as-new` by mistake. `--replace` then printed "0 new records" and exited with 0, and the table kept both versions.
- **Cause:** A file that continues its own load was not compared with other loads, as if the command repeated a finished replacement.
- **Fix:** `--replace` refuses such a file while another version of it is loaded, and names the load to retract. It does not retract that itself, because both may have been meant to count.
- **Cost:** A repeated `--replace` of one of two similar files that are both meant to count exits with 1. It still adds nothing.
- **Test:** `TestReplaceIsRefusedForAFileThatWasLoadedAsNew` and `TestRepeatedReplaceIgnoresAnotherFileWithTheSameBanner` in `internal/ingest/loader`.
