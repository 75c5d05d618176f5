# A topic that got its ID in an upgrade of Kafka was recreated without a gap

- **Found by:** a model tester, by reading.
- **How it showed:** In a test, the new topic no longer had the offsets of the stored messages. The consumer continued at its old offset, and listed nothing.
- **Cause:** Such a topic keeps the loads that it had without an ID, so only its messages identified it.
- **Fix:** Their positions record the ID. Another one, which all live brokers report, starts the partition again with a gap.
- **Test:** `TestTopicThatGotAnIDIsRecognizedWhenItIsRecreated`.
- **Cost:** None.
