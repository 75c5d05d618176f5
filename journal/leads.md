# What came of the leads

Testers of 0.2.0 left suspicions without a reproduction, and earlier entries left five events unexplained. A model traced each of them in this journal, and tried those without an outcome.
"Checked" means on real processes, on loopback.

## Fixed, or open with a test

| Lead | Outcome |
|---|---|
| A step of the clocks, or an old backup, ends the day of undo | [Fixed](bugs/time-step-ends-undo-period.md) |
| After `reset-time`, a restore takes an older backup | [Fixed](bugs/restore-took-an-older-backup.md) |
| A retry across the cutoff stores its rejects twice | [Fixed](bugs/retry-stored-rejects-twice.md) |
| A follower that ran through a restore leaves lines out | [Fixed](bugs/follower-ignores-restore.md) |
| A worker with a wrong `--advertise-host` counts as a copy | [Fixed](bugs/unreachable-worker-counted-as-a-copy.md) |
| `recover` does not name members that missed its probe | [Fixed](bugs/recover-skipped-a-slow-member.md) |
| Two workers with one name evict each other | [Fixed](bugs/workers-with-one-name-evicted-each-other.md) |
| A coordinator at a new address is not ready | [Fixed by `set-addresses`, after a failed attempt](bugs/moved-coordinator-waits-for-the-others.md) |
| A repair with a cut link, or a target without inodes | [Fixed](bugs/repair-waited-for-a-stalled-target.md) |
| A zstd body that is cut between frames decodes as complete | [Fixed](bugs/stalled-body-gets-400.md). Checked with a length and with chunks: 503, and nothing stored. |
| CR line ends, a title line, or concatenated CSV files with different headers | [Fixed](bugs/csv-second-header.md) |
| A misspelled parent in `--map` | [Fixed](bugs/misspelled-parent-in-map.md) |
| A corrupt gzip file with quarantine | [Fixed](bugs/corrupt-archive-with-quarantine.md) |
| Apache's `""` user | [Fixed](bugs/apache-empty-user.md) |
| An aggregate that reuses a derived column runs before its guard | [Fixed](bugs/generated-column-before-guard.md) |
| A lone 429 for large rankings of several keys | [Fixed](bugs/query-waits-for-its-own-memory.md) |
| A percentile with `method=shuffle` timed out | A failure of such a query is [fixed](bugs/false-too-large-for-dominant-groups.md). Whether it was the same one is not known. |
| Recursive queries that PostgreSQL forbids | [Fixed](bugs/forbidden-recursion-answered.md) |
| `1 day` and `24 hours` do not tie | [Fixed](bugs/interval-ties-under-limit.md) |
| An export continues after its token is revoked | [Fixed](bugs/export-continues-after-revocation.md) |
| Stalled exports make a query time out | [Fixed](bugs/idle-exports-hold-memory.md) |
| DuckDB skips the NaN rows of an exported file | [Fixed](bugs/parquet-bounds-hid-nan.md) |
| Commands do not leave a coordinator that reaches no worker | [Fixed](bugs/coordinator-without-workers-fails-queries.md) |
| The ledger hides the progress of a connection | [Fixed](bugs/large-reply-made-a-worker-look-silent.md) |
| The chart misplaces a second aggregate | [Fixed](bugs/chart-took-an-aggregate-for-a-series.md) |
| `extra_float_digits` is ignored | [Fixed](bugs/float-digits-ignored.md) |
| An export refuses a large window partition | [Partly fixed](bugs/export-refuses-a-large-window-partition.md) |

## Not a bug, or not tested before

| Lead | Outcome |
|---|---|
| Load and producer records are never deleted | Intended: they keep a late copy from being stored twice (`TestKeysExpireButProducersDoNot`). [Sizing](../docs/sizing.md#catalog) has the cost of loads, and their listing [is paged](bugs/loads-exceeds-leader-memory.md). |
| Midnight rotation | Checked with the injector's clock, from 23:59:40 to 00:05:30. All three workers changed extents. None of 8,546 batches failed or took over 0.2 s, and the count and sum were right after every fifth. |
| Clock faults | The history checker steps the clocks. Three faults were found and fixed: the [day of undo](bugs/time-step-ends-undo-period.md), [keys and receipts](bugs/time-step-ended-keys-and-receipts.md), and [certificates](bugs/tls-node-with-a-slow-clock-did-not-start.md). |
| The timers of 1 and 7 days | Tested only on the catalog's state machine (`TestExpiryCanBeUndoneForOneDay`, `TestKeysExpireButProducersDoNot`). They count uptime, so a step of a real process's clock does not run them down. |
| Certificate expiry | Checked with the injector's clock. The command refuses the node, and a restarted node exits; both name the expiry. After `cert create` and a restart, all 150,000 records were there. |
| The limits on connections | Checked. PostgreSQL connections beyond 1,000 get 53300, and a request beside 1,024 others gets 429. Both ports served again once those had closed. |
| The systemd units | `systemd-analyze verify` reports only the missing binary, and `TestSystemdUnitsUseValidCommandLines` checks the flags. They were not run under systemd. |
| The release archive | Checked. Both architectures build, the checksums match, and `demo` of the amd64 binary gives the right answers. The arm64 binary was not run. |
| A chain partition of three coordinators | Checked, with the link between the leader and one follower cut for 45 s, also while either follower restarted. The leader changed only once, when the follower in the middle restarted. No write failed or took over 0.5 s, and every count was right. The cut-off coordinator acts as one that is down: `/readyz` gives 503, a query sent only to it waits or gets `catalog_unavailable`, and `shardstat query` moves to another in 2.6 s. |

## The loader's, without a fix

| Lead | Outcome |
|---|---|
| A follower without `--format` exits on a log that begins with a startup line | The first record decides the format, so such a log is refused whatever follows, with a message that names the line and the option. |
| An offset with seconds is refused | Checked: it still is, with a message that names the value. |
| A follower once stored nothing for 60 s after a cluster restart | Not tried. A stall of 57 s [after many rotations](bugs/follower-stalled-after-many-rotations.md) is fixed, but may have another cause. |

## Unexplained events

| Event | Outcome |
|---|---|
| [A write stall of 3.5 s](catalog-link.md) | Its logs are lost. It did not recur in six runs then, and is twice the delay of a fault that [was fixed later](history-checker.md). Not tried again. |
| [14 extents replaced as a load began](production-size.md) | No write failed. It happened among 1,000 workers on separate machines, which were not available for another try. |
| [A stopped worker that vanished](history-checker.md) | Only SIGKILL ends a stopped process, and its sender is unknown. The same seed passed afterwards. Not tried again. |
| [A reopened cluster that did not start](simulation.md) | Probably another cluster took its ports, which is [fixed](bugs/local-cluster-takes-ports-of-stopped-cluster.md). |
| [A damaged segment left after 90 s](history-checker.md#sixteenth-review) | The slow repair of many small copies is fixed, and seed 312 then replaced its files within 10 s. The original logs are lost. |
| A model tester's independent history check missed two rejects of a load | A fault of that checker. The load's retraction got 503, took effect, and its repetition got 404. The checker counts only a retraction with 200. The load's records were absent from all 179 later listings too. |

## Leads of later testers, without a reproduction or a fix

All are from model testers.

| Lead | What is known |
|---|---|
| One hung read twice stretched a query of 0.4 s to 29 s | Seen before [the fix of the replica's choice](bugs/hung-disk-delays-every-round.md). After it, the slowest of 24 trials of another tester took 3.1 s. |
| Queries time out with 270 ms of delay on every seventh read of all workers | Two did. The overhead of `strace` was not ruled out. |
| `count(DISTINCT)` times out under one-way link faults; writes fail late behind a link that drops large packets | Not isolated. |
| One copy was quarantined after a cold copy of all directories | Seen once, with exact answers. The cause is unknown. |
| Writes stalled for up to 12.8 s with 1,000 workers and faults | The machine was overloaded. All 1,233 answers were exact. Not repeated. |
| A hedge's memory can refuse a query before its first failed round | From reading the code. |
| A query that is canceled after its deadline, during its byte count, still answers | Seen with two paused workers. It is a [cost of keeping a finished answer](bugs/late-byte-count-discarded-the-answer.md). |
| An unpinned snapshot cannot read a dropped table before `undrop` | Intended: the query fails, and `undrop` restores the table with its snapshots. |
| A mode per group got `overloaded` on an idle cluster | Seen twice with `--memory 64MiB`. It [did not recur](two-drivers-of-one-query.md) in 63 runs. |
| Concurrent queries with large grouped results time out with 64 or 256 MiB of `--memory` | Seen in two runs, and not repeated. |
| An unclaimed rotated file that grows after its gap is removed is listed only at the follower's restart; one that is a `.gz` with a truncated second member gets no gap | Fixed: `reviewDoubtfulFiles` lists the first, and `completeness.txt` has a scenario of the second. |
| A false gap for a symbolic link to the log with `olddir`, copytruncate and a restart | Seen by one tester on real processes. Four scenarios of it in `completeness.txt` list no gap. |

## Leads of 0.4.0

| Lead | State |
|---|---|
| The `tz` field of Wowza's W3C logs is ignored | Fixed. Wowza's documentation lists the field; no real log was tried. |
| A `#GMT-Offset` directive is ignored | Unchanged. One search found no definition of it, so it is not known whether such a log has local times. |
| An Elasticsearch `hits[]._source` envelope with `--ignore '*'` and no `--map` becomes one row | Fixed: a record that fills no column and has an array of objects is a bad one. |
| A file that is loaded with `--shard`, and again without it, counts twice | Fixed: it is refused. Two different shards still both load it, as documented since 0.1.0. |
| `loads` exits with 0 while a gap is listed | `loads --check` exits with 1. The default stays, because scripts of 0.3.0 list loads while a loader is at work. |
| An unquoted user agent absorbs an undeclared neighbor | A documented limit. A client can send the same bytes, so no single line shows it. |
| A batch of the first minute on 0.3.0 can ask for `upgrade keep-rejects` | A needless refusal, seen twice. The recorded time is rounded. |
| One of 0.3.0's dashboard queries failed under overload | Its message was cut off, and it was not repeated. |
