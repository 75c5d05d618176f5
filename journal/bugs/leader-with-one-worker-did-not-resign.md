# A leader that reached one worker stopped all writes

- **Found by:** a model tester.
- **How it showed:** With the leader cut off from three of four workers, those were marked down and every write failed, although both followers reached all four.
- **Cause:** One answer counted as contact, but a write needs two workers. Followers called only the workers that the leader had not marked down.
- **Fix:** After a failed call, or while half of the workers are down, a coordinator has every member call the same eight workers. A leader resigns after three rounds in which another member reaches at least twice as many. That one rule covers none against one, one against two, and two against five. Counts of separate samples were rejected: with half of the workers really down, chance would rotate the leadership.
- **Test:** `TestLeaderThatReachesAtMostHalfOfTheWorkersResigns`, `TestLeaderStaysUnlessAFollowerReachesTwiceAsManyWorkers`.
- **Cost:** One new RPC method. A healthy cluster still has one call a second per coordinator. In those rounds three coordinators make up to 26 calls for each, instead of 11. A leader that reaches over half as many workers as a follower stays, and the others count as failed.
