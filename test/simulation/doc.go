// Package simulation runs whole clusters in a testing/synctest bubble: the real
// coordinators and workers, on a simulated network, simulated disks and a virtual
// clock. Clients record what they send and receive while faults are injected, and
// the record is checked against the guarantees. See docs/internals/testing.md.
//
// A seed chooses 1, 3 or 5 coordinators, 3 to 10 workers and 6 to 18 s of load with faults. Clients write with keys and sequence numbers,
// retry and hedge through other workers, retract batches, and query new and old snapshots. Loaders compete for claims on the same records.
// Each TestScenario function scripts one known hazard, and ends with the same checks.
//
// Each seed also runs on large tasks: up to four workers first get 6,000 records each, and the planner's sizes are divided by 1,024
// (driver.Config.SizeShift). That reaches the streaming percentile per group, the collected values of small groups, the direct sweep, the
// pilot and the one-round exchange of series. run.sh also lowers the planner's thresholds, so that the tiny data uses the grid exchange.
//
// # Faults
//
//   - Network: delay, reordering, loss, duplication; partitions, one-way too; pauses; a commit held while a machine fails.
//   - Processes: a kill or a power loss at a random time or disk operation; a power loss of all machines; a drain.
//   - Disks of one worker and a minority of the coordinators at a time: slow fsync; errors of each operation; wipe, rollback, bit flip and
//     truncation.
//   - A running worker's disk: zeroed pages, misplaced pages and unreadable bytes.
//   - A worker's directory from another history, with equal counts and times.
//   - Clocks of any number of coordinators: steps of hours to weeks, in either direction.
//   - In TestRandomSchedulesWithMoves: rebalances, changes between two and three copies, and two disks lost at once.
//
// # Checks
//
//   - exactly-once, acknowledgement: a batch is stored whole and once, and all its acknowledgements agree.
//   - snapshot: a snapshot has every batch acknowledged before its query, and none that is unsent or retracted.
//   - answer: top-k, mode and median equal a naive computation on the snapshot's batches.
//   - replay, identifiers: a snapshot never changes, and batch and snapshot IDs are never reused.
//   - time, expiry: now() never decreases and is never ahead. A snapshot has exactly the records from its cutoff on.
//   - error-code, refusal: faults cause only retryable errors, and a request that cannot be served correctly fails.
//   - durability, availability, replication: after healing, every snapshot can be read, every node serves, and every extent has equal
//     copies in the synced bytes of its disks.
package simulation
