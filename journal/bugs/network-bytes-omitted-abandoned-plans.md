# `network_bytes` omitted a plan that was replaced

- **Found by:** a model tester.
- **How it showed:** A sum by a lookup's column, with 110,000 join keys, reported 10 KB and sent 24 MB.
- **Cause:** The first plan fails with `too_large` after the workers have sent their groups, and the binder plans again. `FindAnswer` returned only the error, so nothing collected that plan's ledgers.
- **Fix:** `FindAnswer` returns the cost with the error. The coordinator collects it as soon as the statement continues, whichever rewrite has dropped the error.
- **Test:** `TestNetworkBytesIncludeAnAbandonedPlan`, `TestNetworkBytesEqualTheTrafficOfGeneratedQueries`.
- **Cost:** One round of collection, beside the second plan. A statement that fails collects nothing.
