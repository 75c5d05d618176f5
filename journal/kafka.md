# Kafka

## The problem

The only path from Kafka was `kcat -G ... | shardstat ingest --follow -`. After a SIGKILL of both it kept 12,056 of 20,000 records, and 9,126 with frequent offset commits, with no gap listed.
Kafka's offset and the table's records were committed in two systems, so a kill between them loses or repeats whatever lies between.

## Decisions

The options without a number were rejected by reasoning, and not built.

**Where the position is.**

| Option | Result |
|---|---|
| Kafka's committed offsets, with an idempotency key per batch | A retry after a kill is batched differently, and a restored cluster is behind its offsets |
| `catalog.Advance`, the compare-and-set of record IDs | It was the plan. It has only a number, so retraction, listing, sources, gaps, hidden rejects and an HTTP route would each have been built again |
| A load per partition (chosen) | `LoadRange` is already a compare-and-set of an offset and an opaque digest, with all of those. It gained one field, `Partition`. The file loader's code is not used |

**Where a gap is.** A follower lists a gap as a load of its own. For Kafka that is a race: a consumer that was paused wakes at an offset that others have stored and the broker has since deleted, and would list a false gap.
So the gap is part of the commit that moves the position, and the stale consumer's commit fails.

**Who fetches.** franz-go's consumer moves its own position after deleted offsets, truncation and recreation, and buffers records across those moves. Each of these must be a commit here.
So the package sends Fetch, ListOffsets and OffsetForLeaderEpoch itself, and franz-go does the connections, the group and the decoding, aborted transactions included. Any error restarts the partition from the catalog, so there is one recovery path, and every start tests it.
The cost is a connection per partition, and no fetch sessions or reads from followers.

**What identifies a message.** The topic ID, partition and offset do not: a broker that is restored, or loses an unclean election, reuses offsets, and brokers before 2.8 have no topic ID.
The position therefore has the leader epoch and a hash of the last message, which is read again before each commit. A hash of the first message tells a replaced log, which is read from its start, from a truncated one, which must not be.

**The group's name.** A name made of the table and the topic would let a staging cluster take half of production's partitions, with no error. The default has a random part from the catalog.
Every consumer also creates the load of every partition, so one that a foreign member holds is visible as never caught up.

**Lag.** A count of offsets is unknown exactly when it matters, because no consumer runs. So each commit also has the latest time at which the partition was caught up, which ages by itself.
A busy partition is never at its end, so the consumer remembers one high watermark with its time, and reports that time when it passes the offset.

**The format.**

| Option | Result |
|---|---|
| Concatenate a fetch and parse it as a file | An open quote or bracket swallows the next message, so the records depend on where a batch ends |
| Infer it per message or per batch | A client can make its own line look like another layout, and be alone in a batch |
| Infer it once, store it in the position, and split each message by itself (chosen) | A property test checks that batches of one message and of all give the same records |

**The first start.** A topic whose oldest offset is above 0 is a gap, although most users have just started late. The catalog cannot tell them from a cluster that was restored to before its first commit, and accepting a gap is one command.

**Retraction.** The next load continues after the retracted one, since records that were removed on purpose should not return by themselves. `--reread-retracted` asks for that.

## What failed

- librdkafka 2.0.2's mock answered franz-go's first request, a newer ApiVersions than it knows, with an error that franz-go could not parse. The client now asks with version 2.
- The test on that mock once stalled for 60 s with two consumers in one group, and half of the partitions unread. The mock's source shows why: once the leader's SyncGroup has arrived, it refuses that of any other member, which then starts the next rebalance. For a while the test gave each consumer its own group, which narrowed it. With the shared group back, the consumers of 8 runs got that refusal 3 times. Now they connect through a proxy that answers a late SyncGroup with the leader's assignment, as Kafka does: 10 of 10 runs passed without a refusal. The variant with a group for each consumer runs beside it, because only there do two consumers compete for every partition; it passed 10 of 10 runs.
- I assumed that a broker with topic IDs checks them in a fetch. Kafka 2.8 to 3.0 fetch by name, so a recreated topic could be stored under the old ID and then again under the new one, if the old partition was empty. I found it by reading; such a fetch is now followed by a check of the ID.
- The first sample for inferring the format began with the first message, so one that began with a UTF-16 byte-order mark would have stopped its partition even with quarantine.
- Only a worker evaluates generated columns, and it refuses the whole batch. That stopped a partition for good, even with quarantine. A refused batch is now halved down to the message, which is then bad like any other.
- The position had the hash of the last *stored* message, and none after a truncation. An independent test restored the broker to a copy that had that message but lacked the aborted transaction after it: 11 of 25 messages were skipped, with no gap. A second restore after a first lost 5 of 30. Both need an unchanged leader epoch. The hash is now that of the last entry before the position, whatever it is.
- Two histories failed because partitions had no consumer for over 90 s. kfake starts no session timer for a member that was killed while it waited in JoinGroup, so the next rebalance took the client's default timeout of 60 s. It also expires the members that wait, without a reply, which costs each 70 s. With two kills in a row, 3 of 6 takeovers took 60 s. A consumer has no work to finish in a rebalance, so the timeout is now 4 s, and the slowest of 6 took 4.2 s.
- That did not end the stalls: 3 of 12 runs with kills still left a partition without a consumer. We suspected cooperative rebalancing, but the log showed a killed member in the assignment. If it is not the leader, kfake never expires it. The tests now hide disconnects from kfake, so it starts that timer, and 12 of 12 passed. The product is unchanged.
- Neither Debian nor conda-forge has a broker, so kfake's reading of leader epochs and compaction is all that was tested. conda-forge's Prometheus lacks `promtool`; Debian's has it.

## Speed

The first version met the goal, so nothing was tuned, and no profile was taken. [The numbers](../docs/internals/ingest.md#kafka) are from a machine with a load average of 11 to 35.
The delay is mostly the 0.5 s between the commits of a partition that has caught up, which keeps 1,000 partitions at 2,000 commits a second.

## Interactions

| With | Result | Test |
|---|---|---|
| A retry | A duplicate of the range, or a conflict and a new session | `TestTwoOwnersAndLostRepliesRepeatNothing` |
| A request that is an hour late | A conflict; its rejects stay hidden | `TestStaleCommitStoresNeitherRecordsNorRejects`, the histories |
| A retraction | Records and rejects go, and the next generation continues | `TestRetractedMessagesReturnOnlyOnRequest` |
| The cutoff | A bad message | `TestExpiredMessageIsABadMessage` |
| A pin or an old snapshot | Ordinary batches | the histories |
| A late record | Stored; the position does not depend on times | the histories |
| `ADD COLUMN` | The commit names the definition, so the batch is parsed again | `TestColumnAddedWhileConsumingIsFilled` |
| A drop and a reused name | Loads belong to the table's ID | `TestPositionsBelongToTheTableAndNotToItsName` |
| A repair | Nothing of its own | the histories |
| A backup and a restore | The position goes back with the records | `TestRunningConsumerResumesFromARestoredBackup` |
| A crash at any step | Only the last commit has any effect | the histories, `TestKafkaMessagesOfKcatAreStoredOnceThroughKills` |
| A full disk | The client retries on another worker, without a time limit | the histories |
| The memory budget | A batch has about 8 MiB of input, a 429 is retried, and a batch that is too large is halved | `TestFetchLargerThanABatchIsCommittedInParts`, `TestRefusedBatchIsHalvedDownToOneMessage` |

The history checker reported violations for two mutants of the consumer: one that reads uncommitted messages, and one that resumes two offsets early. The simulation has no HTTP, and so no consumer.

## Throughput and visibility

`bench/targets.sh S1` sends 2,100,000 messages of one JSON line with six fields to 8 partitions of kfake. One consumer with `GOMAXPROCS=1` stores them on three workers.
The table has the range of three runs on a shared 32-core Xeon. The goal is 300,000 records/s per core, visible within 2 s at p99.

| Load | Records per second of the consumer's CPU time | Time to visibility, p50 and p99 |
|---|--:|---|
| A backlog, uncompressed | 576,000 to 667,000 | |
| A backlog, lz4 | 553,000 to 615,000 | |
| A backlog, zstd | 459,000 to 522,000 | |
| 35,000 records/s, lz4 | 352,000 to 388,000 | 0.29 to 0.32 s; 0.56 to 0.58 s |
| 300,000 records/s, lz4 | 505,000 to 514,000 | 0.60 to 0.61 s; 0.86 to 0.90 s |

A backlog's rate by elapsed time is at most 6% lower. The time to visibility runs from when a message was due to be produced until a query has counted it.
