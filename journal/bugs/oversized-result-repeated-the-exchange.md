# A result that exceeded the memory was refused only after hundreds of exchanges

- **Found by:** the [check of costs](../cost-check.md).
- **How it showed:** An outer grouping with hundreds of thousands of result rows on 128 MiB had not ended after 100 s, while an eighth of the records took 0.8 s. A small copy read 380 times the bytes of one exchange before its `too_large`.
- **Cause:** The driver took every refusal for one of a verifier, and fell back to a hash of all keys. It then divided the outer groups into up to 1,024 slices, each with an exchange of its own, for the same rows.
- **Fix:** After a refusal of the collected rows, the pass continues without keeping them, and adds up the size of the result. Once that exceeds the memory, no fallback follows. This applies only if sorts and projections remain, so that the sum is exactly what `reserveResult` would request.
- **Test:** `TestOversizedResultOfAnOuterGroupingIsRefusedAfterOneExchange`, which also has a result that fits only after its projection.
- **Cost:** If the result does fit, the first exchange runs to its end before the fallback.
