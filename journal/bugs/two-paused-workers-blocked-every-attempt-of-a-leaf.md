# Two paused workers blocked every attempt of a leaf with three copies

- **Found by:** a model tester, on real processes.
- **How it showed:** With two of five workers paused, a `count(DISTINCT)` of 0.3 s took up to 19 s, or timed out. One failed with `shard_unavailable`, although every extent had a running copy.
- **Cause:** An attempt moved all extents of a task to their next copies. After drains, one worker had the second copy of some and the third copy of others, so both attempts waited for it.
- **Fix:** An extent stays with a worker that has answered for it in the last attempt, instead of moving to one that has not. On the virtual clock, for six pairs of paused workers, a round through a tree takes 0.3 s instead of 6.8 s, and an exchange 3 to 15 s instead of failing.
- **Still open:** The tester's 20 queries take 0.4 to 7.1 s, and one 17.8 s. The probable cause is that no role is hedged below a hedge, so a level whose candidates are both paused waits for the failure timeout. That rule keeps hedges from multiplying, and there was no time to try another. The fix also does not apply if the third attempt starts before any worker of the second has answered.
- **Test:** `TestTwoPausedWorkersAreReplacedByTheThirdCopies`; expected to fail: `TestExchangeReplacesTwoPausedWorkersWithinFiveSeconds`.
- **Cost:** None before a task's second attempt.
