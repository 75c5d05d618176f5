# The disconnect of a pipelining client did not stop its query

- **Found by:** a model tester of the clients.
- **How it showed:** With 25 queries unread, the running one went on after the connection closed.
- **Cause:** The read-ahead buffer was full, so the end of the stream was never read.
- **Fix:** While it is full, the session asks the kernel twice a second whether the peer has closed.
- **Test:** `TestDisconnectAfterALongPipelineCancelsTheStatement`.
- **Cost:** None.
