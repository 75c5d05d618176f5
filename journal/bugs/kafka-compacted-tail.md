# A partition whose tail compaction has removed never catches up (open)

- **Found by:** a model tester, on a simulated broker.
- **How it showed:** With no batch between the last message and the high watermark, the lag stays, and `loads --check` fails until the next message. No record is lost.
- **Cause:** The position advances only over batches.
- **Attempts:** Both were rejected by reasoning. Moving to the high watermark after an empty fetch would skip messages silently if a broker answers without records for another cause, such as a slow read of remote storage; no request tells the two apart. Only reporting `caught up` would make the same guess for a bill.
- **Test:** `TestPartitionWithACompactedTailCatchesUp` expects the failure.
- **Cost:** None, since nothing has changed.
