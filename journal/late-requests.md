# Late and repeated requests

## The problem

A client leaves a paused node after 1.5 s and repeats its request elsewhere. The first copy waits in the paused node's socket, and runs when that node resumes.
Model testers showed it [dropping a table that had been created again](bugs/abandoned-command-applied-again.md) in 18 of 18 rounds, and a
[retry after a lost reply](bugs/retry-after-lost-reply-misreports.md) reporting an empty result.

## The design

| Rule | Where |
|---|---|
| **ID.** All attempts of a request share an ID. The catalog keeps the first result, a failure too, for a day of uptime. A request that ends before its command stores its result with `SettleRequest`. | `client/attempt.go`, `state/request.go` |
| **Age.** An attempt is refused if it reaches the log 15 minutes of uptime after it was sent. A client retries for at most 20 hours, so no accepted attempt outlives its result. | `state/request.go` |
| **Connection.** Nothing is proposed, and no batch is read to its end, once the kernel reports the client's connection closed. | `rpc/link/client.go` |
| **Leader.** A worker's call that only a name guards is proposed only by a coordinator that still leads after a barrier. | `service/request.go` |

| Rejected | Because |
|---|---|
| Checking only the context | Another goroutine cancels it, and the test still fails with that check alone. |
| A table ID in each request | Pins, workers and retentions would each need a version, and a lost reply would still be misreported. |
| A ticket from a coordinator before each change | It costs a round trip, and the client cannot tell which SQL changes something. A refusal that returns the catalog time costs one only to a client with a wrong clock. |
| Refusing every abandoned body | An abandoned query would no longer be counted in the metrics, and it changes nothing. |
| Keeping the failure of `FinishImport` too | A restore repeats that command after it has fetched a lost copy again, and got the first failure forever. |

## HTTP routes

A route whose entry names a rule is tested through it on some routes, not on each. The other entries come from reading the code.

| Route | Twice | An hour late, or after its name was reused |
|---|---|---|
| `POST /v1/query` with `CREATE`, `ALTER` or `DROP` | ID | Age, connection. A generated column is added only to the table for which it was checked. |
| The same on the PostgreSQL port | Drivers do not repeat it. | Connection |
| Retention, both purges, undrop, retractions | ID | Age, connection |
| Pin and unpin | ID, also if the pin that named the snapshot is gone | Age, connection |
| Drain, its cancellation, worker removal | ID | Age, connection |
| Time reset | ID, also if the first attempt had nothing to do | Age, connection |
| Follower marks | ID on a coordinator. Creation keeps an existing mark, and deletion names it. | Age and connection on a coordinator |
| Restore | The ID's result is that of `FinishImport`, or the refusal of `BeginImport`. Before that, an attempt replaces the running one. | Age, connection; a cluster that is not empty refuses it. |
| Backup | A second backup | Connection; otherwise a further valid backup |
| Batches | The batch's identity | Connection. A retracted or replaced load is refused, and so is a `Table-Definition` of another table. |
| Cancellation of a query | The second is `not_found`. | IDs are random. |
| `SELECT`, exports and all `GET` routes | At most a further snapshot and receipt | The same |

## Catalog commands

The commands of the routes above follow their rules. The others come from workers and from the leader's loops.

| Command | Twice | Late |
|---|---|---|
| `CommitGroups` | Known by extent and sequence | The extent is sealed, or the table's definition differs. Extent IDs are never reused. |
| `OpenExtent` | ID | It names an incarnation and a table ID. An unused extent is removed after an hour. |
| `SealExtents`, `DeleteExtents` | Idempotent | They name extent IDs; deletion checks the pins again. |
| `RegisterWorker` | ID | The leader first calls the worker's address, where a dead process does not answer. A live one at that address registers again. |
| `CreateTable` for rejects, `UpdateFollowerMark` from a worker | Idempotent | Leader |
| `ReportCopies`, `OfferCopies`, `SetWorkerHealth` | Idempotent | They name an incarnation, and a completion its generation. Stale health is corrected by the next heartbeats. |
| `RepairExtents` | Idempotent | A removal checks again that two complete copies remain. |
| `PurgeDueData` | Idempotent | It checks the undo period again. The purge for a full disk had no check; it is now refused after any change to a table. |
| `RecordTime`, `StartEpoch`, `Sweep`, `TakeSnapshot` | Harmless | The time and the IDs only advance, and the leader corrects the confirmation every second. |
| `StoreReceiptPart` | The same key and value | The same |
| `ClearRecords`, `ImportRecords`, `FinishImport` | ID | They name their attempt. |

## Procedures of workers

| Procedure | Twice | Late |
|---|---|---|
| Append, commit notice | Idempotent by extent and sequence | Queries read only the batches that the catalog has committed. |
| Restore of an extent | Idempotent | The worker checks the attempt with the catalog. |
| Backup of an extent | It writes the same extent again. | No manifest names its result. |
| Reads for repairs, merges and queries | They change no stored data. | The same |
| An export's binding and reports, on the leader | Idempotent | They delay deletions by a minute. |

## What remains

- A request without the headers is guarded only by its connection. A proxy that keeps that open after its own client has left defeats the check.
- A batch's identity belongs to one table. Behind such a proxy, a delayed batch without `Table-Definition` is stored in a later table of the same name. `TestRequestThatAProxyDelaysDoesNotChangeALaterTable` shows both.
- If no attempt got a result, the request may still take effect, for 15 minutes of uptime.
