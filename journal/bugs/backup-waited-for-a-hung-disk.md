# Backups and restores waited for a worker's hung disk

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Both still ran after 320 s.
- **Cause:** A call ended only if pings failed, and the worker answered them.
- **Fix:** A worker refuses these pings once a probe or a read has waited for 30 s. A disk that only refuses writes still serves backups.
- **Test:** `TestCallOfAWorkerWithAHungDiskEnds`.
- **Cost:** None.
