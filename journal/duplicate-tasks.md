# Duplicate tasks

On [1,000 workers](where-the-time-goes.md) the typical query spends 76 of 155 ms between the 90th percentile of the workers and the last, while the machines are idle for 85% of the time.
`TestReplayStalls` in package `collective` replays their stalls in virtual time. Mean ms of two rounds:

| Task | Hedges only | Duplicates of late tasks | Tied requests |
|---|--:|--:|--:|
| 2 ms | 104 | 69 | 63 |
| 9 ms | 161 | 102 | 100 |
| 35 ms | 422 | 270 | 270 |
