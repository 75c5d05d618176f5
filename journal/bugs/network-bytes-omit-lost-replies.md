# `network_bytes` omitted refused rounds and replaced nodes

- **Found by:** a model tester of the histories; the cases with faults by the journal and the documents.
- **How it showed:** A large `GROUP BY` reported 80 to 98% of its bytes without any fault, and a replaced driver halved the count. Under load, a test once saw more bytes reported than sent.
- **Cause:** Counts traveled only in successful replies. An abandoned attempt was charged as much as the winner, and the driver's own leaf reported the driver's calls, so a hedge that it won counted them twice.
- **Fix:** Each worker keeps a ledger per query of the calls that it made and served. The coordinator collects the ledgers if a reply was lost, and takes for each caller the larger of its own count and its recipients'. With a single timeout of 100 ms, busy workers were left out, so they are asked again.
- **Test:** `TestNetworkBytesEqualTheTrafficDespiteFaults`. On 16 real workers the count equaled their metrics in four of five queries, and was 0.4% lower in one that repeated its work, before the second request was added.
- **Cost:** 5 to 8 bytes per call, and up to 8,192 small records per worker. After a lost reply, one more round: about 0.1 s with one silent worker, and a second more with several. After a hedged leaf, or in a query of over a second, one more round trip.
