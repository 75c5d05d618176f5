# Kafka's leader epochs

## The problem

On a simulated cluster whose brokers each had their own metadata and log, elections repeated messages, omitted them without a gap, and left a consumer on a deposed leader.
No real broker was available. The rules were checked against the sources of Kafka's `Metadata`, `SubscriptionState` and `LeaderEpochFileCache`.

## Decisions

The options without a number were rejected by reasoning, and not built.

**Who fetches.**

| Option | Result |
|---|---|
| franz-go's own consumer | It moves the position by itself, whereas each move must be a commit with its gap. It also keeps one epoch and offset, like the Java client |
| Own requests, with franz-go's group, connections and decoding (kept) | |

**Which leader.**

| Option | Result |
|---|---|
| As the Java client: ignore metadata below the highest epoch seen | Right for a deposed leader, but a partition would wait forever after a restore of Kafka. A consumer that happens to ask the deposed leader also learns nothing |
| Ask all brokers, and take the highest epoch (chosen) | A lower one than the stored is believed only if all live replicas answer. The same condition dates `caught up` |

Epochs from metadata before version 9 are ignored, as in the Java client.

**Where to continue.** The Java client seeks to the end offset that the leader reports for its one epoch, and does nothing if that is not below the position. After a return to an abandoned log, it therefore reads messages again.

| Option | Result |
|---|---|
| Continue at the end of the returned epoch | Repeats nothing, but skips the messages of that epoch that were never consumed |
| The consumed end of each epoch, as a follower compares logs (chosen) | Exact on any branch. Each epoch also has the hash of its first message, because a restored Kafka reuses epochs |

A position is in each commit twice, so it keeps eight epochs. A log that has none of them falls back to the first option.

## What failed

`TestRandomElectionsRepeatNothingAndListEachLoss` elects random replicas up to 40 times. It found three mistakes after all examples had passed:

| Mistake | Failing seeds |
|---|---|
| A log without the first stored message counted as replaced, although it had messages of an evicted epoch | 5 of 2,000 |
| An absent epoch in which nothing was written counted as a clean election, without a look at the epoch before it | 2 of 2,000 |
| An evicted epoch could be above a kept one. The first correction missed that a log can also grow within evicted epochs | 1 of 6,000, then 7 of 12,000 |

The final code passes 12,000 seeds (`-seeds 12000`).

## Cost

A consumer of 2,000,000 messages took 3.1, 3.4 and 3.6 s of CPU time, and 0.4.0 took 3.2, 3.3 and 3.5 s, alternately on a busy machine.
