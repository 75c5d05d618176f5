# An interrupted `--replace` stayed listed after another had completed

- **Found by:** A model tester of the operator's tools.
- **Symptom:** After an upgrade interrupted a `--replace` of 0.2.0, running it again left the first load as `replacing`, and 200 of its rejects counted twice.
- **Cause:** The loader cannot continue a replacement with unknown options, or one whose file has changed, so it starts another. Nothing retracted the first, which could no longer complete.
- **Fix:** The commit that completes a replacement retracts all other replacements of the same load, with their rejects.
- **Test:** `TestCompletedReplacementRetractsAnInterruptedOneAndItsRejects` in `internal/catalog/state`.
- **Cost:** That commit reads the table's incomplete loads. Of two concurrent replacements, the slower now starts again and may replace the faster, as if it had run second.
