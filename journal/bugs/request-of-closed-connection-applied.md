# A resumed node applied the request of a closed connection

- **Found by:** a model tester of the clients.
- **Symptom:** A coordinator that resumed from a pause committed a drop, purge, unpin or retention change whose client had left. Its audit line said `context canceled`. A worker stored an abandoned batch likewise.
- **Cause:** The node read the request from its socket, and proposed it before another goroutine had read the end of the stream.
- **Fix:** Before each proposal, and at the end of a batch's body, the node asks the kernel whether the client has closed the connection. That covers curl and psql, which send no request ID. Checking the context only narrowed the race.
- **Test:** `TestResumedNodeAppliesNoRequestOfAClosedConnection`.
- **Costs and limits:** One `poll` call per proposal and batch, on Linux only. A client that half-closes its connection before the response counts as gone.
