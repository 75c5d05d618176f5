# Open: a batch that got 410 can be stored by a late copy of its request

- **Found by:** the journal and the documents.
- **How it showed:** In a simulated schedule, a batch was refused, the retention was lengthened, and the network's duplicate of the request was stored.
- **Cause:** A refusal is not remembered.
- **Fix:** None. The late copy has the same bytes as the retry that the manual asks for after a longer retention. Remembering the refusal would refuse that retry too, and with `dedup=content` or a producer sequence leave no way to store the records. A time in the request would tell them apart only for clients that send one, and only as exactly as their clocks. The batch is stored at most once, and only within the retention.
- **Test:** `TestExpiredBatchStaysRefusedAfterALongerRetention` expects the failure.
