# A coordinator panicked when reopening its store failed late

- **Found by:** a model tester of the catalog.
- **Symptom:** A busy coordinator that ran out of file descriptors for a moment exited with a panic on one of Pebble's compaction goroutines.
- **Cause:** `pebble.Open` can start a compaction and then fail to list the directory. It then frees its caches without waiting for the compaction.
- **Fix:** `failStopFS` records the error of that listing and hides it, as it does those of writes. `Open` succeeds, the ordinary `Close` runs, and the recorded error is returned. Every other step of `Open` after the first flush is a write.
- **Test:** `TestOpenThatFailsAfterItsFirstWriteClosesTheDatabase`.
