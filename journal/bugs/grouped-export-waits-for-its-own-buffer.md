# An export of groups waited for its own output buffer

- **Found by:** A model tester of the clients.
- **Symptom:** On idle workers with 256 MiB, a Parquet export of 200,000 groups failed with a timeout or `overloaded` if its worker also drove the page.
- **Cause:** The page fitted the memory for queries, but not beside the export's output, which is held until the page arrives. Only `too_large` divides a page.
- **Fix:** The memory pool knows the output as a consumer and the page's query as a producer. A producer's limit excludes the memory of all consumers on its node, which also covers two exports that drive each other's pages. Dividing after `overloaded` was rejected: that error comes only after three waits of ten seconds.
- **Test:** `TestOnlyAProducerDoesNotWaitForTheMemoryOfAConsumer`, `TestPageDoesNotWaitForTheOutputOfItsExport`
- **Costs:** A request to a driver has a new field. An export that cannot be paged gets `too_large` instead of waiting if it needs the memory of other exports' outputs.
