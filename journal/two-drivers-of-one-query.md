# Lead: a mode per group got `overloaded` on an idle cluster

Not reproduced.

- **Found by:** a model tester of memory limits, once, with an instrumented build.
- **How it showed:** A mode for each of 45,000 groups on 25 idle workers with `--memory 64MiB` got `overloaded` while two drivers ran the query.
- **Likely cause:** The sessions of the two drivers are separate owners in a worker's pool, so it returns `Overloaded` instead of `TooLarge`. `runProbes` and `findLeaders` recover only from `TooLarge`, and the coordinator tries an overloaded query three times.
- **Attempt:** The same query and data were answered in 63 of 63 runs on real processes that shared 5 cores. A build in which both functions also recover from `Overloaded` answered 18 of 18. It was not kept, because no run showed a benefit, and its fallback to the exchange would add load to an overloaded cluster.
