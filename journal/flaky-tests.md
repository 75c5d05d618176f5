# Tests that fail once in twenty runs

## Problem

A commit passed `.ci/run` on one machine and failed it on another, with a data race in the simulated network. The suite has about 1,900 tests and runs each once or twice.
A pass therefore says little about a test that fails in 5% of its runs, and a few such tests make the whole run fail often.

A virtual clock does not prevent that. It fixes the times, but the runtime still draws the order of goroutines that wake at one instant.

## Options

| Option | Verdict |
|---|---|
| Retry a failed test | Rejected: four of the causes below were bugs of the product. |
| Run every test on the deterministic runtime of `test/simulation/run.sh` | Rejected for the same reason: each test would see one order for good. |
| Repeat the whole suite | A run takes over three CPU hours, nearly all in a few long tests, which have the most seeds already. |
| **Repeat each test by itself, for a few seconds** | Chosen. Most tests take under a second, and get dozens of runs. |

Each top-level test of the packages with goroutines ran once in its own process, and then with `-test.count` for a budget: 8 s for tests of up to 2 s and 40 s for those of up to 13 s under the race detector,
and 5 or 22 s without it. The machine had a load of 60 to 330 on 32 cores. Longer tests ran only a few times, so their rare failures would not show.

## Causes

| Test | Failed | Cause | Fix |
|---|--:|---|---|
| `TestMovedCoordinatorCatchesUp...` | within 400 runs, 8 of 8 times | `simnet.Close` waited for a `WaitGroup` that a late call grew from zero | In `simnet`, with a test that always showed the race |
| `TestMergedQueriesReportDamagedCopiesAsAnOutage` | 6 to 17% | **Product:** a new leader's empty evidence replaced its predecessor's | Keep the evidence |
| `TestCheapJobPassesHeavyOnes` | 3% | **Product:** the scheduler granted an extra core although every holder was yielding | Grant one only if a holder has not yielded |
| `TestLatePingsOfABusyClusterStartFewScans` | 25% | **Product:** late pings replaced an exchange's children outside the hedge budget | Replace one only while another answers |
| `TestFollowNginxThroughRotationsAndKills` | 1 of 7 | **Product:** [a false gap](exact-loader.md) after two compressions | Date the rotation by the archive |
| `TestSharedCommandFollows...` | about 7%, as a hang | The test's leader retained 8 entries at 1,000 commits a second, so a member that had copied the state was behind again before the next probe | Retain 1,000 there; a coordinator retains 16,384 |
| `TestRestoreUsesOneZone...` | 8%, without the race detector | The second restore began before a heartbeat had reported the freed disk | Wait for that |
| `TestUrgentThrottleFillsTheLink...` | a few percent | The queue's peak was 48 to 78 ms, depending on the order in which 192 readers started; the limit is 75 | Start them in a fixed order, which gives 50 ms |
| `TestLoadedObjectsCostOnlyTheirListing` | once, at a load of 330 | It counted the client's health probes as requests to the catalog | Omit the probes |
| `TestBothHistoriesSurviveAFailure...` | once, as a data race | The killed process of the in-memory file system still read the sizes of files that its successor wrote | Give the successor its own inodes |
| `TestScenarios/delete_markers` | once | SeaweedFS refused a new, unique bucket name as taken. Probably the client had repeated the request; not reproduced | Accept that error, since the next request needs the bucket |

## Wrong guesses

- The first pass repeated no test more than five times. The race detector sleeps for a second when a process exits, and that counted as the test's time. `GORACE=atexit_sleep_ms=0` removes it.
- The hang looked like a client that spun without letting the virtual clock advance. That was true, but a sleep only exposed the real cause. The first fix of that cause then failed 1 run in about 90, because it paused the leader while a restarted member was still recovering.
- Two changes to the throttle were meant to lower the peak. Stopping its growth at half the delay gave 46 ms, but filled only 54% of a link with a 40 ms round trip. Shrinking in proportion to the queue left it at 78 ms.
  The test thus covers one order now, and the other orders stay within the 100 ms that the throttle promises.

## A second search

Each test, and each package as a whole, was repeated by expected gain: a new or concurrent test counted more, and each further run counted less. The load was 120 to 210 on 32 cores.

| Test | Failed | Cause | Fix |
|---|--:|---|---|
| `TestKeyedExchangeIsLinearInTheRecords` | 3 of 40, with the race detector | **Product:** [an eviction removed the scratch file](bugs/eviction-removes-the-scratch-file-of-an-exchange.md) | Keep the file |
| `TestNothingIsPreloadedForFewQueries...` | 1 of 27 | Its probe was the eighth query, and raced with the preload that it started | The seventh query probes |
| `TestFollowerOfSkippedTextStops...` | once, in the whole package | It did not poll its pipe for 15 s, so the lease expired | The fixture renews an expired lease before it lists the loads. A build with a lease of 4 s, and a longer sleep before each listing, found one more such test |
| `TestScripts/completeness/a_restart_after_the_writer_has_closed...` | once, in the whole package | Probably the child process of a parallel test, which has the closed writer's descriptor until its exec; not reproduced | The fixture waits until only its own process writes the file |

Repeating one test does not show the last two. To predict rarer failures, a copy of testify recorded how close each ordering assertion came to its bound, and the tests whose margins varied were repeated further.

## The run's length

Under the race detector a virtual clock has one thread, so `test/simulation` took 936 s of a run's 1,032. Six of its longest tests now run in child processes.
At a load of 130 to 330 it took 642 s, and five other packages took longer.
