# After a short network fault, a writer avoided the other zone for 30 s

- **Found by:** a model, from a tester's lead.
- **Symptom:** The link to the only worker of another zone was cut for 2 s. For 30 s, each new extent had both copies in the writer's zone until the planner moved one.
- **Cause:** A writer [watched for a worker's return](rolling-restart-avoided-a-zone.md) only if its pings had failed. On a cut link or a paused worker, the append times out first.
- **Fix:** After a timeout, the writer pings the worker at once. Without an answer it watches for the return; with one, the disk is the cause, and the avoidance stays.
- **Tests:** `TestWriterReturnsToTheOtherZoneAfterAnAppendHasTimedOutOnACutLink`, `TestWriterKeepsAvoidingAWorkerWithAHungDisk`.
- **Cost:** One ping per timeout.
