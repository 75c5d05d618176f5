# `WriteBatch` reported a stored batch as a refused connection

- **Found by:** a model tester, on real processes.
- **How it showed:** A worker was killed during writes with an `Idempotency-Key`. The errors of all 14 stored batches lacked `ErrUnknownOutcome`, so a caller could send them again under a new key.
- **Cause:** `net/http` repeats a POST with that header if a reused connection breaks, and returns only the last error. The client took that for an attempt that had reached no node.
- **Fix:** Such a request has no `GetBody`, so each transmission is one of the client's attempts.
- **Test:** `TestBatchThatIsLostOnAReusedConnectionHasAnUnknownOutcome`.
- **Cost:** A batch on a connection that the server has just closed is repeated by the client instead of the transport, possibly on another worker.
