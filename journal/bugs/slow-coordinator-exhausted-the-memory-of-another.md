# A slow or restarting coordinator made a healthy one exceed `--memory`

- **Found by:** A model tester of the core under faults.
- **How it showed:** While one coordinator had a link of 1 Mbit/s, or restarted every 10 to 20 s, the log of another grew linearly. At 200 MiB it used 335 MiB of `--memory 256MiB`.
- **Cause:** Any open transfer prevented compaction, every start opens one for at least 30 s, and the log is in memory.
- **Fix:** An open transfer only doubles the retained entries, and a compaction drops entries from the transfers too. A long copy [keeps its own backlog](coordinator-copied-the-catalog-forever.md). Both cases now stay at a log of 36 MiB and under 200 MiB of memory.
- **Failed attempt:** With only the log bounded, the snapshots of finished transfers kept 30 s of compacted entries: 260 MiB.
- **Tests:** `TestSlowCopyCatchesUpWithBoundedLogs`, `TestRestartingMemberDoesNotPreventCompaction`.
- **Cost:** A copy that falls 16 MiB or 32,768 entries behind the commits can fail, and then starts again with the whole state.
