# A retraction erased a stopped follower's position

- **Found by:** a model tester of the loader.
- **Symptom:** Files that were rotated before the next start were left out, without a gap.
- **Cause:** The follow tag went with the load, so the restart was a first start.
- **Fix:** A follower keeps a second mark for each table, which it moves after each rotation and reads if it has no open load.
- **Test:** `TestFollowerKeepsItsPositionAfterARetraction`
- **Cost:** Three small commands per rotation, and one mark per followed path and table that is never deleted.
