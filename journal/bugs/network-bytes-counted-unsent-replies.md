# `network_bytes` counted replies that were never sent

- **Found by:** a model that was checking byte counts.
- **How it showed:** With replies queued behind a large one, a test found three times the bytes that the worker had sent.
- **Cause:** The ledger counted a reply when its handler returned, although a cancellation can withdraw it from the queue.
- **Fix:** The transport charges the ledger when it starts to write the reply.
- **Test:** `TestLedgerOmitsRepliesThatWereNeverSent`.
- **Cost:** None.
