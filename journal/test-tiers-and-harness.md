# Test tiers, the cluster harness and the time of CI

## Problem

`.ci/run` took 24 minutes, there was no faster tier, and each package wired its own cluster. A change to a node's configuration touched five in-process harnesses.

## One in-process harness

| Option | Outcome |
|---|---|
| A package that imports the catalog service and the worker | Not possible: the tests of `service`, `replication` and `worker` are inside their packages, so it is an import cycle |
| Moving those tests to external packages | Rejected: they use unexported state, which would have to be exported |
| A generic `test/simcluster`, to which the test passes the functions that open a node | Chosen. It owns names, zones, disks, transports, starts, stops and power losses |

The harness draws from the same generator, in the same order, as the replication tests did, so their seeds select the same faults.
Not converted: the tests of Raft, of the leader client and of the query layers, which run no catalog; the worker's tests of replaced coordinators, which
route by address; and the simulation, whose machines have fault models of their own.

## The short tier

Packages run concurrently, so the slowest one decides. Seconds without the race detector, two packages at a time on a busy machine, one run each:

| Package | Full | Short |
|---|--:|--:|
| `test/postgres` | 138 | 43 |
| `test/simulation` | 57 | 41 |
| `storage/replication` | 49 | 32 |
| `server/console` | 35 | 6 |
| `server/daemon` | 28 | 14 |
| `test` | 25 | 16 |

A fifth of the generated queries and one skipped test left `test/postgres` at 73 s, so four more tests are skipped.
The seed count and two skipped tests did not shorten `query/driver` (22 s and 23 s).

## CI

- The installations run concurrently, and then the static checks, beside the compilation of the test binaries.
- The deterministic simulation ran 50 seeds of three tests and all scenarios on one thread. A seed costs about 1 s, and the test of reproducibility runs each twice, so that was an estimated
  4 minutes. `run.sh check` spreads the same seeds over up to 10 processes.
- The three test commands still run one after another, because tests on real processes have timeouts.
- A wrong guess: that the packages with a virtual clock, which have one thread under the race detector, explain the 24 minutes. `test/simulation` takes 315 s there, and `storage/replication` 195 s.
- The second run of those packages still includes their tests on real processes. Those of `server/daemon` end before the simulation does, so leaving them out would save no time.
