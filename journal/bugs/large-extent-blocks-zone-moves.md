# One large extent blocked the zone moves of all later ones

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A worker with an empty disk of 64 MiB joined in a second zone. Five extents of one record stayed in one zone, behind one of 16 MB of raw bytes. They moved if they were stored before it.
- **Cause:** `ZonePlanner.PlanMove` cached the lack of a target for the whole zone, but with the [check of free space](zone-moves-filled-a-disk.md) that result depends on `byteCount`. Every plan visits the extents in the same order.
- **Fix:** A failed search caches the smallest size that no target can take.
- **Test:** `TestSmallExtentChangesItsZoneAfterOneThatDoesNotFit`.
