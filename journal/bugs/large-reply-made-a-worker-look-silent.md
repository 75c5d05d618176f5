# A large reply made a worker look silent to its parent

- **Found by:** a model that read the ledger, as a lead; a model reproduced it in the simulated network, not on real processes.
- **How it showed:** With replies that took 30 s to arrive, and pings queued behind them, a round failed with "no copy of extents answered".
- **Cause:** A worker's failure detector calls through the `Ledger`, which did not forward `GetReceivedBytes`. So the [check for arriving replies](large-results-made-drivers-look-silent.md) worked only on coordinators.
  Their check of a driver's link and the byte counts use the transport itself, and were not affected.
- **Fix:** The ledger forwards it. A child whose ping waits behind replies is still hedged within the budget, but is neither abandoned nor reported as silent.
- **Tests:** `TestLeavesAreNotSilentWhileTheirLargeRepliesArrive`, `TestOnlyLeafIsHedgedIfItsReplyArrivesSlowly`.
- **Cost:** That hedge starts once the ping has waited for 0.5 s.
- **Failed attempt:** With the forwarding alone, the only leaf of a round was not hedged although its own link was slow.
