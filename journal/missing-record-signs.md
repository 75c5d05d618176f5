# One summary of the signs of missing records

**Problem.** `loads --check` passed for a stopped follower, a stale source, quarantined records and some failed files. `status` had its own computation, with other mistakes.

## A follower's heartbeat

| Option | Result |
|---|---|
| The newest record of each log | Lists every idle log. |
| A leased load without records, as pipes have | Its timeout is a fixed 15 s, so each restart would fail the check. Every renewal is a replicated batch, and each log would get a load that holds nothing. |
| A record for each follower, by table name | Chosen. It costs one command every 5 s, and the reader chooses the age. |

Only a finished poll renews the heartbeat. A start only creates it, because a follower that a supervisor restarts after each failure must not appear to run.
A source whose newest record is old stays stale although its follower runs: the server may have stopped writing that path.

## A source's newest record

| Option | Result |
|---|---|
| Raise one time in each commit | That was the bug: a retraction cannot lower it. |
| Read all loads of the table in each status, or after a retraction | Rejected without a trial. A bucket has a million loads, and the catalog applies no command meanwhile. |
| An index by source and descending time | Chosen. The summary reads one key for each source. |

The index is a function of the load's record, so the migration, a restore and replayed commands all derive the same keys.
Applying a follower's commit to an in-memory catalog took 17.3, 15.6 and 17.3 µs without it, and 20.0, 19.8 and 21.5 µs with it, in alternating runs of 20,000 commits.

## Quarantined records

They fail the check until they are accepted. One accepted count for each source was the first idea. After the retraction of an accepted load it would hide later rejects, so each load has its own.
That count is no attribute, because a follower rewrites the attributes of its load.

## What clears a failed file

The path alone does not, since the next day's file has it too. The attempt records the times of its records, valid or not, and hashes of its text and of that text's second half.
For an archive that cannot be decoded it records both halves of the bytes, because a truncation or one damaged block leaves one of them.
