# An outage of Kafka overloaded the coordinators

- **Found by:** a model tester.
- **How it showed:** With 1,000 partitions and no broker, a count of one row took 4 to 6 s.
- **Cause:** Each retry of each partition listed the loads of all partitions.
- **Fix:** Sessions that start together share one listing, and a retry asks the brokers before the catalog.
- **Test:** `TestRetryDuringAnOutageOfTheBrokersReadsNoLoads`.
- **Cost:** A session waits up to 0.3 s longer for its start.
