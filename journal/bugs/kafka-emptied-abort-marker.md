# An emptied abort marker hid its producer's later messages

- **Found by:** a model tester, on a simulated broker.
- **How it showed:** A committed message after an aborted transaction was skipped without a gap, if the marker's batch had no record. Apache Kafka's cleaner should remove the transaction from its index with the marker; other brokers may not.
- **Cause:** The decoder ends an aborted transaction only at the record of its marker.
- **Fix:** The fetch is cut after such a batch. The next one no longer lists the transaction.
- **Test:** `TestEmptiedAbortMarkerEndsItsTransaction`.
- **Cost:** A walk over the batch headers of a fetch that lists an aborted transaction, and one more fetch for each such marker.
