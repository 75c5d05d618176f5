# The drain of a worker with hundreds of extents never ended

- **Found by:** a model tester of the operator's tools.
- **How it showed:** With 2,500 extents, the catalog removed the drained worker's copies and assigned them again every 6 s. It depended on the order of the workers' heartbeats.
- **Cause:** One command removed more copies than a worker's list of 256 changes holds. The holders then counted as [unconfirmed](running-workers-confirm-deleted-copies.md) for a heartbeat, and the drained worker got a full list and offered its copies. The catalog took them, because the holders were unconfirmed.
- **Fix:** If an extent has two complete copies and only a confirmation is missing, the catalog defers the offer, and the worker repeats it.
- **Tests:** `TestLargeDrainNeverAssignsTheRemovedCopiesAgain`, `TestOfferIsDeferredWhileAHolderIsUnconfirmed`.
- **Cost:** One commit per second and 4,000 deferred copies, until the holders have confirmed theirs or are down.
