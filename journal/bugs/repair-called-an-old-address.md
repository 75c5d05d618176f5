# A repair called the old address of its source

- **Found by:** a model tester of the storage.
- **How it showed:** A source came back at another address, and the target kept calling the first for an hour.
- **Cause:** A registration did not change the assignments of the workers that fetch from that worker.
- **Fix:** It does, so they get the address and retry at once.
- **Test:** `TestRepairFollowsASourceToItsNewAddress`.
- **Cost:** None.
