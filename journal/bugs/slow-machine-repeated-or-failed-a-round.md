# A slow machine repeated an exchange, or made a round time out

- **Found by:** a model that was checking byte counts; the trees by a model that reviewed the fix.
- **How it showed:** In the simulated network, four slow workers with adjacent IDs made an exchange repeat most scans or time out. A narrow tree of 64 to 200 workers timed out at nearly every position of them, and a wide one with eight.
- **Cause:** The subtrees above a slow leaf are late at the same time as the leaf. Their hedges, which only wait for the same leaf, spent the budget first. A verifier also had one attempt fewer at its own row, so it alone was late, and its hedge repeated every row.
- **Fix:** The first 16 hedges of leaves are always allowed, and a verifier has a spare relay from the next row.
- **Test:** `TestSlowMachineAtAnyIndexIsReplacedWithoutRepeatingTheRound`.
- **Cost:** Up to 16 scans beyond the budget.
- **Failed attempts:** A separate budget for subtrees scanned 468 tasks of 400 when a third of the workers were slow, and 16 tasks for each level of the tree scanned 450; the limit is 440.
- **Remained:** Lateness is relative, so nothing was hedged where half the children of a parent are slow, as with 4 of 9 workers. Of about 700 positions of 4 or 8 slow workers among 12 to 200, five still timed out, all in the narrow tree of 25 workers. That is [now fixed](slow-machine-with-most-subtrees.md). Hedging everything after a third of the timeout was rejected: it would double the load of a query that needs most of its timeout anyway.
