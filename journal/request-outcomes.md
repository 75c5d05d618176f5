# The outcome of a request

## The problem

The catalog has kept the result of each request's command since [0.3.0](late-requests.md). A request can also end before its command, or while that is in flight, and each statement had its own code for that.
Model testers found six cases in which a refused or canceled change took effect, or a stored one was refused. A user who believes such an error enters the row again, and bills it twice.

## The design

The order of the Raft log decides. An attempt that fails proposes its failure under the request's ID, and replies with whatever result that ID then has. If it cannot, it says that the outcome is unknown.

| Change | Competes with the failure for | Where |
|---|---|---|
| A catalog command | The result of the request ID. A statement without an ID gets a random one, so that a cancellation on the PostgreSQL port is final too. | `service/outcome.go`, `coordinator/change.go` |
| An `INSERT` | The identity record of its batch. The failure finds the commit, or leaves a record that rejects it. | `state/insertion.go` |
| A batch that one worker's memory excludes | A record of the request's digest, with the revision of the refusal. It rejects an attempt whose worker did not know that revision when the request arrived. | `state/refusal.go` |

A batch's refusal must not be permanent, because the remedy may be to send the same request to a larger worker. The revision tells an earlier attempt from a later one without a clock.
An idle worker may know only an old revision, so a later attempt can get one 429, from which the worker learns the revision.

These options were rejected by reasoning, and not built:

| Option | Because |
|---|---|
| Report every cancellation of a change as unknown | It is allowed, but clients retry after 503, so the canceled change would be applied. |
| Drop a canceled batch between its append and its commit | The commit itself can be in flight, and each such batch would cost an extent. |
| Put the request ID into the commit | It changes every commit's format, and an `INSERT` that 0.4.0 has begun has only its key. |
| Record refusals in the HTTP router | The PostgreSQL port has none, and the router cannot build the reply to an earlier success. |
| Seal the table's extents after a 413 | A worker that has not noticed its client's departure sends the batch again. One oversized shipper would also fragment the table. |

## The check

`TestEveryRequestHasOneOutcome` knows the requests and some interfering changes, but no bug. It starts a cluster on a virtual clock for each request, event and network hop.

| Run | Scenarios | Elapsed, on shared cores | Result |
|---|---|---|---|
| `-step-stride 1` | 5,219 | 61 s | passes |
| The default | 1,188 | 12 s, and 135 s with `-race` | passes |
| The default, on release 0.4.0 | | | fails for 27 pairs of a request and an event |

Those failures include each of the five reported bugs of statements, and others that nobody had run: the cancellation of all ten forms of statement, `INSERT` after `DROP TABLE` or a shorter retention, and an upgrade choice.
The sixth bug needs workers of two sizes, and has its own test in the same file.

The first version had a false alarm: the request in flight can make the interfering `DROP COLUMN` fail, which the test now repeats.
A command on a follower takes about 15 hops, not the 4 that were guessed, so all steps of all pairs were too slow for CI. It runs all steps of cancellations, and every 16th of the others.

## Cost

Medians of 200 statements on a local cluster of three coordinators and two workers, in three alternating runs, on 32 cores with a load average of 70:

| Statement | 0.4.0, ms | Now, ms |
|---|---|---|
| `INSERT` without a request ID | 6.1, 7.3, 7.6 | 5.6, 7.5, 7.5 |
| `INSERT` with one | 7.7, 12.0, 11.9 | 16.0, 16.0, 16.1 |
| A refused `DROP TABLE` | 1.7, 3.9, 2.3 | 7.9, 8.0, 7.9 |

A batch's commit is unchanged until the cluster's first 413 for memory, and then reads one more key. That read was not measured.
