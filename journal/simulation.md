# The deterministic simulation

## Problem

The guarantees fail in rare interleavings of faults, which a real cluster reaches slowly and never twice.
The simulation has to run the real code, cheaply, and replay a failure exactly.

## Making a seed reproduce its trace

The trace is every message (sender, recipient, method, length), fault and client result, in order and with its virtual time.
`testing/synctest` gives a virtual clock, but not an order.

| Setup | Seeds with two equal traces |
|---|---|
| Seeded network and disks, `cryptotest.SetGlobalRandom` for Raft, one thread, no garbage collection | 42 of 100 |
| **Also an overlay of the runtime** | 1,000 of 1,000 in one process; 300 of 300 across two processes |

The overlay seeds the order of `select` cases and of simultaneous timers, starts map iteration at offset 0, cancels child contexts
in creation order, and turns off preemption by real time. These edits were made together, so the share of each is unknown.
Rewriting the product as single-threaded state machines was not tried: it would change every package to suit one test.

The overlay is tied to the Go version, and the script fails if an edit no longer matches. Large maps still have
unseeded hashes, so code that depends on their order would fail `TestSeedReproducesItsTrace`.

A schedule costs 79 ms of CPU. Growing goroutine stacks took 19% of the first profile, so the overlay also starts them at 16 KiB.

One mistake: with garbage collection off, three runs of a mutant allocated 40 GB each and exhausted the machine's memory.
The test now limits itself to 1 GiB.

## A crash of the race detector

One CI run at 9ca447d ended with a register dump in this package, after many that passed. The faulting address was in ThreadSanitizer's `StackDepot::Put`, which was hashing
a stack of length -1 on behalf of `time.goFunc`. In Go 1.26, `runtime.timer.unlockAndRun` uses one detector context for all the timers of a bubble, and a timer that is already
due runs on the thread that sets or reads it. Two such threads corrupt the context. The product is not affected: outside a bubble, each processor has its own context.

A test in which 16 goroutines each fire 500 pairs of due timers:

| Build | Threads | Failures in 20 runs |
|---|--:|--:|
| `-race` | 32 | 20 |
| `-race` | 2 | 19 |
| `-race` | 1 | 0 |
| plain | 32 | 0 |

| Option | Outcome |
|---|---|
| Never set a due timer in the product | Not enough: reading a ticker that became due meanwhile takes the same path. |
| Correct the runtime by an overlay | The README's plain `go test -race` would still crash. |
| **One thread for each bubble under `-race`** | Kept, for all packages. The slowest takes 40 s instead of 22 s. CI also runs these packages without `-race` on all threads, so parallel execution is still tested. |

## Bugs found

| Bug | Effect | Frequency |
|---|---|---|
| Repair removed the damaged files without a directory sync | After a power loss, recovery preferred them to the repaired ones, while the catalog counted the copy as complete | 1 in 2,800 |
| A lost Raft proposal was not sent again if the member knew no leader at that moment | The coordinator answered nothing until the next election | 1 in 2,800 |
| A read error at a worker's start made an intact log look invalid, and it was deleted | Acknowledged batches were lost once the other disk was lost too | 1 in 10,000 |

The first two were found while a stand-in ran the queries. All three are fixed.

## Runs

| Commit | Seeds | Faults | Disk losses | Acknowledged batches | Answers | Violations |
|---|---|---|---|---|---|---|
| 4eecdce | 1 to 100,000 | 1,074,978 | 159,329 | 5,453,582 | 2,023,176 | 0 |
| 88df1a4 | 100,001 to 106,000 | 63,613 | 9,376 | 327,053 | 120,716 | 0 |
| 0f4d521 | 200,001 to 300,000 | 1,074,935 | 158,727 | 5,491,537 | 2,010,866 | 0 |
| 7e766a3 | 300,001 to 325,000 | 268,281 | 40,152 | 1,375,687 | 504,018 | 0 |
| 631737e | 400,001 to 425,000 | 271,136 | 39,968 | 1,376,149 | 503,654 | 0 |
| df4efbb | 500,001 to 600,000 | 1,073,534 | 158,297 | 5,483,710 | 2,011,844 | 1 |
| 2a5e435 | 519,001 to 519,500 | 5,608 | 910 | 27,299 | 10,038 | 0 |
| 2a5e435 | 700,001 to 800,000 | 1,071,189 | 158,249 | 5,500,833 | 2,014,056 | 0 |
| a941d51 | 900,001 to 930,000 | 321,549 | 47,566 | 1,653,424 | 605,383 | 0 |
| 459a468 | 1,000,001 to 1,046,000 | 493,552 | 73,856 | 2,542,727 | 928,615 | 0 |
| cba5b69 | 3,000,001 to 3,050,000 | 538,651 | 79,110 | 2,746,995 | 1,003,854 | 0 |
| 3986aee | 5,000,001 to 5,040,000 | 431,394 | 63,926 | 2,205,238 | 804,488 | 0 |
| dfbe650 | 6,000,001 to 6,015,000 | 161,644 | 23,821 | 825,703 | 301,839 | 0 |

The first took 17 minutes in 8 processes. Batches and answers count only the time with faults. A fault counts when it is drawn,
also if it is a disk loss that the guarantees rule out at that moment.
The third bug did not show again in the next 30,000 seeds before its fix, so bugs this rare can remain.

### Seed 519,204

`test/simulation/run.sh -test.run Random -seed 519204 -count 1 -trace 1` violates `durability` at df4efbb, and at 9ca13c8. No answer is wrong, and no data is lost.

1. A segment file of extent 10 is corrupted on w3. The repair replaces that file with a good one, and then fails on a lost message.
2. w3's disk now holds the whole extent, but the process keeps the mapping of the corrupt file.
3. The injector reads only the disks, so it takes the loss as repaired, and wipes w0, which has the other copy. The catalog still counts one under-replicated extent.
4. Every later repair and query fails on w3's old mapping. With a restart of w3 added after the faults, the schedule passes.

The injector is wrong in step 3: the guarantees allow another disk loss only once repair has finished. The store has a defect too: after a failed repair it does not read
the files that it has replaced, so an intact last copy stays unavailable until a restart.

At 2a5e435 the seed passes, with the injector unchanged.

## The checks can fail

`test/simulation/mutate.sh` at 88df1a4, with 200 random schedules. Each run counts under its first violation.

| Removed | Random schedules | Scenarios |
|---|---|---|
| Coverage check: a round ends with whatever answered | 34 `answer`, 13 `replay`, 3 reach the memory limit | stale replica, unreachable replicas: `refusal` |
| Comparison of record counts, and the leaf's error for a missing range | 8 `answer`, 1 `replay` | stale replica: `refusal` |
| fsync on workers | 46 `durability` | full power loss, stale replica: `durability`; failed disks: `refusal` |
| fsync on coordinators | 47 `availability`, 11 `error-code`, 6 `snapshot`, 3 `exactly-once` | lost disk, majority of reports: `snapshot`; full power loss: `error-code` |
| Epoch fencing | 6 `durability`, 3 `replication` | delayed commit, isolated writer, unreachable replicas: `durability` |
| Deduplication | 199 `exactly-once` | retry, rejected group: `exactly-once`; producer gap: an assertion |
| Restart rule | 15 panics | lost disk, majority of reports, one dead and one restarted: `refusal` |
| Restart rule, weakened to a majority of the other members | none | majority of reports: `refusal` |

At 0f4d521 all eight were detected again, by the same scenarios. The counts of random schedules differed by at most 5.
At 2a5e435 only the second was run, from its regenerated patch: 6 `answer`, 1 `replay`, and the same scenario.
At cba5b69 all eight were detected, by the same scenarios. The counts of random schedules differed from the table by at most 4.
The same holds at 3986aee.

Two more mutants were not detected, as expected: removing only the comparison of record counts, or only the leaf's error. Each covers for the other.

## Failures of the full suite after the catalog's rewrite

| Failure | Cause | Change |
|---|---|---|
| 7 of 50 seeds did not reproduce their trace | The random jump of an epoch's IDs came from `math/rand`, which the simulation does not seed. | It comes from the seeded source. 300 of 300 seeds then reproduced. |
| `init` failed once with "transfer has ended" | A source kept one transfer per member, so an abandoned request that arrived late replaced the next one. | Transfers are kept by ID. A test shows the fault without the change. |
| A paused worker answered a query, correctly | `SIGSTOP` is asynchronous, and the machine was busy. | A local cluster waits until the process has stopped. |
| A reopened local cluster did not start, once | Not proven. It started in 288 of 288 runs with a network namespace each, so we suspect that another test's cluster took its ports. | The test holds the ports, and prints the launcher's errors. |
| A query exceeded its hedge budget (442 scans for 400 tasks) in 26 of 360 runs | A subtree was charged at most a third of the budget, and a worker's larger hedges after its first were free. | Every hedge is charged in full, unless one of the first two late workers exceeds the budget by itself. 750 of 750 runs then passed. |

## The keyed exchange under faults

No query of the simulation or of the history checker grouped by a time bucket, so neither ran the series of the keyed exchange. The simulation also had no rollup, no outer aggregation and no `HAVING` threshold. It has them now, and a scenario that
crashes a worker at several messages of each, with duplicated requests. By `go test -coverpkg`, it then entered every function of `keyed` and of the keyed scans, except `Slice.Contains` and the merge in a tree.

The mutation `series-merge` keeps only the last total of a bucket. 35 of 200 random schedules and that scenario report `answer`. The history checker reported two wrong answers in one run with two faults.

The first version of the checker's query had no time bound on the table that expires. The cluster rightly refused it, which the checker reported as a violation.

## Large tasks

The simulation's tasks were too small for the streaming percentile search, for collecting values in the counting round, for the one-round exchange of series and for the top-k steps of large tasks. Each seed now also runs with up to four tasks
of 6,000 records, and with the planner's sizes divided by 1,024. 200 such schedules passed, with 2,217 faults and 4,115 answers. A scenario crashes a worker during each query.

| Mutation | Schedules on tiny tasks | Schedules on large tasks | Scenario on large tasks |
|---|--:|--:|---|
| `streamed-brackets` | 0 of 24 | 6 of 12 | `answer` |
| `collected-values` | 0 of 24 | 3 of 12 | `answer` |
| `direct-sweep` | 0 of 40 | 4 of 20 | `answer` |
| `series-merge` | 7 of 24 | 4 of 12 | `answer`, without the method `shuffle` |

The coverage of functions misled us: it listed the direct sweep, which had only ever returned at its first condition. The mutation showed that. The first lists are now shortened too.
Still not simulated are the pilot round of grouped percentiles, which needs over a hundred tasks, a sweep's reuse by a later query, the rounds that resolve many ties or colliding hashes, and the indexes of segments with 65,536 rows or more.

| Failure while this was built | Cause | Change |
|---|---|---|
| The new scenario timed out with 2 of 4 seeds | With the 2 KB per node of the tiny tasks, a distinct count took 276 rounds in a run that passed. | Large tasks have 16 KB. 12 of 12 seeds then passed. |
| Processes reached their limit of 1 GiB | A deterministic run collects no garbage. | The limit is 2 GiB. |
| One of 400 schedules reported `expiry` | A batch was refused, the retention was lengthened, and the network's late duplicate of the request was rightly stored. The check takes a refusal as final. | None yet. |
