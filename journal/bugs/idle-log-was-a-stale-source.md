# An idle log with its own source was stale, and an unreadable one looked healthy

- **Found by:** a model tester.
- **How it showed:** `loads --check` exited with 1 although the follower sent heartbeats. A follower whose live file was missing or unreadable sent them too.
- **Cause:** Staleness used only the newest record, and every poll without an error renewed the heartbeat.
- **Fix:** A source is not stale while each of its followers has finished a recent poll. The catalog records that a follower has finished none yet. A poll that has not opened the live file, or was denied a rotated one, sends no heartbeat.
- **Test:** `TestIdleSourceIsNotStaleOnceItsFollowerHasFinishedAPoll` and `TestFollowerWithoutALiveFileDoesNotRenewItsHeartbeat`.
- **Cost:** A stalled scheduled load is not listed if it shares its source with a running follower. A log that has no live file for `--stale-after` is listed.
