# Forwarding a relay's calls around blocked links

[The link check](tree-depth-and-lost-reports.md#blocked-links-in-an-exchange) left two cases: a relay that reaches under half of its leaves, and one that reaches neither copy of a task.

## Changes

1. **The check no longer needs half of the children.** Before that, it runs once no child has finished for as long as the latest one took, plus 0.5 s. A busy exchange keeps finishing children, and so postpones it.
2. **A relay forwards a task whose copies it has never reached.** The intermediary is an aggregator of one leaf, so lookups, memory and byte counts need no new path. It does not merge. It pings the copy first and fails at once without an answer, so a real outage is reported as soon as before: after 9.17 s with and without the change.
3. **A reply states that a link was blocked below it.** The parent then checks 0.5 s after half of its children have finished, and not after twice that time, which measured the wait and not the work.

## Numbers

The simulated network, 100 workers on 25 machines, 10 columns of 10 verifiers, 60 seeds. Each cell has the median, the slowest, and the number of seeds over 3.1 s.

| Blocked | Before | 1 and 2 | 1, 2 and 3 |
|---|---|---|---|
| Two machines from two others each; distant second copies | 1.6 s, 13.3 s, 8 | 1.6 s, 5.1 s, 4 | 1.3 s, 3.1 s, 0 |
| The same; second copies on the next workers | 3.1 s, 31 s, 25; 1 failed | 1.6 s, 6.2 s, 9 | 1.5 s, 3.6 s, 1 |
| Two machines from six others each | 11 s, 62 s, 47; 3 failed | 3.3 s, 10.7 s, 33 | 2.6 s, 4.3 s, 8 |
| 250 random pairs of workers | 17.8 s, 46 s, 60 | 4.8 s, 9.7 s, 56 | 3.3 s, 5.6 s, 32 |

The last column also has a simpler choice of intermediaries, so it does not isolate the third change. Nothing here ran on real links.

**We expected forwarding to suffice.** It rescued the task after 1.3 s, but all verifiers of that column had waited for it. Their head took the 1.3 s for the normal duration, and checked its own blocked link only after 3.1 s.

We feared the storm of replacements that an earlier check had caused. With 400 tasks of 5 s, of which a seventh were short, and pings that were randomly up to 0.4, 1 or 3 s late, every task was still scanned once.

## Rejected without a trial

| Option | Why not |
|---|---|
| The relay fails at once | A real outage would try 27 combinations of relays, verifiers and heads. |
| Forwarding the raw request | The leaf would fetch its lookups from the relay, over the blocked link. |
| Always checking 0.5 s after half of the children | Most healthy large exchanges would then ping while their links are full. |
