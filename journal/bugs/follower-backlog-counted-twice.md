# A restarted follower stored lines that had been loaded from a copy

- **Found by:** a model, while it fixed the [overlap with a followed load](overlap-at-the-end-of-a-followed-load.md).
- **Symptom:** A follower was killed, 800 later lines of its log were copied to a file and loaded, and the restarted follower stored them again.
- **Cause:** The [check of a grown file](concatenation-counted-as-growth.md) skipped followed files.
- **Fix:** A follower searches for the records of its backlog once after it has identified a file. Each commit of at least 32 records also requires the eight smallest hashes of their windows to be absent, and a conflict repeats the search. If a digest proves an [exact copy](health-checks-stopped-a-follower.md) of a load, it skips the file and lists a gap.
- **Test:** `TestRestartedFollowerRefusesABacklogThatAnotherLoadHas`, `TestFollowerDoesNotStoreAppendedRecordsThatAnotherLoadHas`, `TestBacklogThatEndsWithinAnotherLoadIsRefused`
- **Cost:** New lines are read once more, and a commit grows by about 100 bytes; the effect at 1,000 followers was not measured. A restart or a conflict sends one search of up to 2,500 probes, as does each change of a compressed or UTF-16 log. If that finds a load, the whole file is read again. After a refusal, the file is skipped until the other load is retracted and the file changes, or it is loaded with `--as-new`.
- **Limit:** A commit misses a load with a share p of its records with a probability of about (1-p)^8. A [filtered copy](sample-misses-small-overlaps.md) gives at most a notice.
