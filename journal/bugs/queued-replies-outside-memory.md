# Replies that waited for a slow peer were outside --memory

- **Found by:** the journal and the documents.
- **Symptom:** A worker went on starting query work while any number of finished replies waited in the queues of its connections.
- **Cause:** A handler released its reservation when it returned.
- **Fix:** The transport charges a query's reply to the queries' class until it is written or dropped.
- **Test:** `TestQueuedRepliesAreChargedUntilTheyAreWrittenOrDropped`.
- **Cost:** Replies to a paused peer take memory from other queries until its connection times out.
