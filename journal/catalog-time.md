# Catalog time, and IDs after a restore

## Problem

Each command carried its proposer's wall clock. A leader that was 40 days ahead for a few seconds expired new records, and `now()`
differed by coordinator. Separately, a cluster restored from a cold copy of all directories counted on from the copy's revision, so
one snapshot ID named two sets of records.

## Time

Only the last option was built; the others were rejected by argument.

| Option | Why not |
|---|---|
| Clamp each command to the previous one's time | One clock that is ahead still moves the time, and now for good |
| Limit the step per command | An outage is a legitimate large step, and a wrong clock gets there in many small ones |
| The leader stamps every command | A hop for each proposal, and the leader's is still a single clock |
| The median of all clocks | With one clock down and one wrong, the median of two can be the wrong one. It also never says "unknown" |
| **Monotonic clock, corrected only by an agreeing majority, and clamped in the log** | One call per coordinator pair and second, and none on the commit path |

A lone coordinator has no peer, but a cluster that stores anything has two workers, so workers vote when there are fewer than three
coordinators. Its registration handler reads the clocks, because otherwise the first queries after an outage would see the time of the shutdown.

If all clocks step ahead together, as on a one-machine cluster, a monotonic time stays ahead when they return. Nothing can tell which of the two
readings was right, so that takes an operator: `reset-time`. The undo period starts at such a step, or the step itself would make the expiry final.

## IDs

| Option | Why not |
|---|---|
| Detect the restore | Nothing on disk differs from a restart |
| Random IDs | Snapshots and extents are ordered by ID, in the catalog and in task lists |
| A random jump at every start | Only probable: a lost history of 10^9 IDs overlaps a jump of up to 2^40 about once in a thousand |
| The time in microseconds at every start | Repeats IDs when the time is unconfirmed, because it then resumes from the copy |
| **The confirmed time, and otherwise a random jump that later epochs keep as an offset** | Certain with right clocks, probable without; 16 digits, below 2^53 |

Wrong guess: "the confirmed time is not behind the IDs" was the first test for a safe epoch. A random history of restores found the
counterexample at once: clocks that all start at the same wrong time on every boot give the same first ID twice. The time must also not be behind the committed time.

The jump hid a safeguard. Workers keep extents above the catalog's next ID, in case only the coordinators were rolled back, and after a jump
such extents are below it. The catalog therefore records each skipped range, and recognizes a worker's extent inside one.
