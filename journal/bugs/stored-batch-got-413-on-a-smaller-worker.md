# The retry of a stored batch got 413 on a worker with less memory

- **Found by:** a model tester.
- **How it showed:** A worker of 2 GiB stored 41 MB. The retry got 413 from one of 256 MiB, so the client sent smaller batches with new keys, and the records counted twice.
- **Cause:** A body that exceeded the memory was refused before the catalog was asked for its identity. A coordinator did the same with a long statement. An attempt that was still in flight could also commit after the 413.
- **Fix:** The worker digests the body without keeping it, records the refusal, and then looks for the original. The refusal blocks the attempts that began earlier; see [the design](../request-outcomes.md). A known key with other bytes gets 409. A coordinator records its 413, or answers 429 if an earlier attempt was accepted.
- **Test:** `TestRepeatOnANodeWithLessMemoryIsNotRefused`, `TestAttemptInFlightIsNotCommittedAfterARefusal`.
- **Cost:** A 413 for memory reads the whole body, up to the limit of a batch, and takes a catalog command. The same request may then get one 429 from each worker that can store it. After a cluster's first such refusal, each commit reads one more key.
