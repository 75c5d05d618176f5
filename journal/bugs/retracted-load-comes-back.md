# A retracted load came back when a paused worker resumed

- **Found by:** a model tester of the catalog.
- **How it showed:** A request that the loader had abandoned stored the file again after `retract` or `--replace`.
- **Cause:** A retraction deleted the load, so any range from offset 0 created it anew.
- **Fix:** The catalog keeps the ID of a retracted or replaced load and refuses it. The loader takes the next number.
- **Test:** `TestRetractedAndReplacedLoadsAreFenced`, `TestDelayedRangeCannotStoreARetractedLoad`.
- **Cost:** One key per retracted load, and one more lookup per new file. The `ingest` of an earlier release cannot load a retracted file again.
