# One of two concurrent rounds reported readable extents as missing

- **Found by:** a model, while reading the retry of rounds.
- **How it showed:** When each replica of a task lacked a different extent, a query with two concurrent searches reported them as missing.
- **Cause:** A round was repeated with those extents in tasks of their own only if it was the first to find them.
- **Fix:** A round is repeated if any extent was isolated since it began.
- **Test:** `TestConcurrentRoundsEachIsolateMissingExtents`.
- **Cost:** None.
