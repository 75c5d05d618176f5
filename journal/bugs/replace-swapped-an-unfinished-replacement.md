# `--replace` swapped an unfinished replacement, and kept its original

- **Found by:** a model tester. 0.4.0 has the bug too.
- **How it showed:** A killed `--replace-load` had corrected a file's times. `--replace` of a further correction then gave 24,000 rows instead of 12,000, and `loads --check` passed.
- **Cause:** The file conflicted only with the hidden load, which was replaced like a visible one.
- **Fix:** A load that still replaces another cannot be replaced. The refusal names `--replace-load` with the original, whose swap retracts both. Choosing the original automatically was rejected, since only the earlier command has vouched for that relation.
- **Test:** `TestScripts`, "an unfinished replacement is not replaced in place of its original".
- **Cost:** One request in that case.
