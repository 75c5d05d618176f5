# Where the time goes

## Questions that one machine cannot answer

1. Does the second copy now remove the tail that slow machines cause? On one machine all workers have the same processor and share a disk.
2. What does a round cost between real machines, and which part of that is the engine's? Loopback has no round trip.
3. Do answers and acknowledgements stay right through a zone outage with the leader, a slow machine, a power loss and skewed clocks, with workers of full size?
4. What do the slowest 1% of the production mix wait for on 1,000 workers? The [last run](production-size.md) inferred that from the name of each round's slowest leaf.

The first three need about 24 workers in three zones. The fourth needs the full size, because the tail of a round grows with the number of machines.
