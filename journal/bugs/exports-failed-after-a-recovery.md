# Every export failed after a recovery

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After `recover`, even for a planned change of the coordinators, each export waited for its timeout and failed. Restarts did not help. 0.2.0 exported.
- **Cause:** Workers refuse the queries of a replaced generation of coordinators. The generation was an optional setting of the dispatcher, which the exporter's dispatcher lacked, so its pages had generation 0.
- **Fix:** The generation is part of each dispatched request. An export uses that of the coordinator that bound it.
- **Test:** `TestInitRunsOnceAndRecoverRestoresQuorum`.
- **Cost:** A query or export that began before a recovery [is repeated](export-across-a-recovery-timed-out.md) after it.
