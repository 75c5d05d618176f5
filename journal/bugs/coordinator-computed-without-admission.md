# Statements that compute on the coordinator stalled other tokens

- **Found by:** a model tester of the clients.
- **How it showed:** 120 sessions of one token summed logarithms over `generate_series`. Another token's query of one row then took 7 to 9 s, and with 200 sessions the coordinator lost its leadership.
- **Cause:** Only plans for workers passed admission. The binder computed series, constants and joins of results on ordinary goroutines, which Go schedules fairly with those of consensus.
- **Fix:** A coordinator runs all binding as jobs of the workers' `cpu.Scheduler`, on one core fewer than its threads. A job lends its core while it waits for the catalog or for a subquery, and expressions yield within one evaluation.
  A heavy slot was the alternative. But no statement's cost is known before it is bound, and one that holds a slot would need another for each subquery.
- **Test:** `TestCheapStatementPassesSlowOnesOnTheCoordinator`.
- **Cost:** A few operations on a mutex for each statement. Beside the 120 sessions, the query of one row now takes 7 ms. Statements on a coordinator with two threads compute on one.
