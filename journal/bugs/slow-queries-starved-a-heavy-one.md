# Queries that turned out heavy could starve a heavy query

- **Found by:** a model tester, who read the code.
- **How it showed:** On the virtual clock, with 24 slow queries of different shapes running, a percentile per group of any token waited until they ended. A stream of them would never let it start.
- **Cause:** It needed fewer than 6 heavy queries of its token, or 16 in all, and those that turn out heavy exceed both numbers without waiting.
- **Fix:** Admission records which queries have waited for a heavy slot. A token without one may start one, while fewer than 16 such queries run.
- **Test:** `TestQueriesThatTurnOutHeavyStarveNoHeavyQuery`.
- **Cost:** One more heavy query for each token whose class is full of such queries.
