# `--replace` did nothing after a load was continued with corrected options

- **Found by:** a model tester of the loader.
- **How it showed:** 50 of 51 records kept the wrong time zone, with exit status 0.
- **Cause:** Each commit overwrote the load's digest of its options. The digest also omitted `--format`, `--on-error` and the columns.
- **Fix:** A load whose records had different options stores a value that equals no digest. The digest covers all three.
- **Test:** `TestReplaceCorrectsALoadWithMixedOptions`.
- **Cost:** `--replace` stores a load of an earlier release again once, even if nothing has changed.
