# One extent that did not fit a worker blocked all other repairs onto it

- **Found by:** a model tester, on real processes.
- **How it showed:** A 40 MB extent was assigned to an empty disk of 32 MiB. Five extents of one record each then kept one copy.
- **Cause:** A refusal was a flag of the whole worker, which each retry renewed. The refused copy also counted in its queue, and as a lack of progress.
- **Fix:** Heartbeats name the refused extents. Such a copy counts neither in the queue nor toward a stall, and with real sizes it is rarely assigned.
- **Test:** `TestOversizedCopyDoesNotBlockASmallRepair`, `TestRefusedCopyDoesNotBlockOtherRepairs`.
- **Cost:** See [copy sizes](../copy-sizes.md).
