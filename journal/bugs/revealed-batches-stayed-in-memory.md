# Revealed batches stayed in the catalog's memory

- **Found by:** a model that was reading the code.
- **How it showed:** In a test, each snapshot between the commits of rejects and of their batch added an entry to the extent's record for good.
- **Cause:** That snapshot must keep excluding the rejects.
- **Fix:** The entry moves to the key-value store when its batch is revealed.
- **Test:** `TestRevealedRejectsLeaveMemoryAndStayOutOfEarlierSnapshots`.
- **Cost:** An earlier snapshot takes one more scan per extent that has changed since. The rejects of a failed attempt keep their entry until they expire.
