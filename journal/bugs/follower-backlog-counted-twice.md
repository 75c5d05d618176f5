# A restarted follower stored lines that had been loaded from a copy

- **Found by:** a model, while it fixed the [overlap with a followed load](overlap-at-the-end-of-a-followed-load.md).
- **Symptom:** A follower was killed, 800 later lines of its log were copied to a file and loaded, and the restarted follower stored them again.
- **Cause:** The [check of a grown file](concatenation-counted-as-growth.md) skipped followed files.
- **Fix:** A follower makes that check until it has caught up with a file once. On an overlap it skips the file and lists a gap. Only a load that was stored without `--follow`, with record times and the same `--set` values, counts, because the logs of two sites may share records.
- **Test:** `TestRestartedFollowerRefusesABacklogThatAnotherLoadHas`
- **Cost:** A restart reads the backlog once more, and sends one search of up to 2,500 probes. After an overlap, the file is skipped until the other load is retracted and the file changes, or it is loaded without `--follow`.
- **Limit:** A [running follower](sample-misses-small-overlaps.md) makes no such check.
