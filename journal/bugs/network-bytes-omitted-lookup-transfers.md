# `network_bytes` omitted most transfers of a lookup

- **Found by:** a model tester.
- **How it showed:** On 25 workers, a semi join with an uncached lookup of 50,000 rows reported 5.7 MB, and the sockets carried 23.7 MB.
- **Cause:** A leaf fetches the lookup from its parent, and the caller of a call reported it. But only parents report, and most workers are never parents.
- **Fix:** Both ledgers [count the fetch as a call of the parent](../byte-counts.md). `max_node_bytes` now also comes from the ledger, so it includes the lookups that a node serves.
- **Test:** `TestNetworkBytesIncludeEveryTransferOfALookup`, `TestNetworkBytesEqualTheTrafficOfGeneratedQueries`.
- **Cost:** None. A leaf's request is a byte shorter.
