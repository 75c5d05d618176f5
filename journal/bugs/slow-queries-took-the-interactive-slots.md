# A cheap query waited behind slow queries of different shapes

- **Found by:** a model tester of the client history.
- **How it showed:** Beside 60 slow queries with different aggregates, a `count(*)` of 200,000 records spent its 30 s in the queue "for interactive queries, of which 0 were running".
- **Cause:** A query that ran for 0.5 s became heavy without a limit, and one limit of 32, or 24 for a token, covered both classes.
- **Fix:** That limit covers only heavy queries. One that turns out heavy beyond it is evicted: its try is canceled, which is safe because rounds are pure, and it starts again when a heavy query ends.
  Without any limit, up to 792 heavy queries would share the workers' memory. If evicted queries waited for one of the 8 ordinary slots, later ones that turn out heavy could starve them.
- **Test:** `TestCheapQueryPassesSlowQueriesOfDifferentShapes`, `TestEvictedQueriesGetTheirAnswers`.
- **Cost:** An evicted query loses 0.5 s of work, once. Nothing changes with fewer than 24 heavy queries.
