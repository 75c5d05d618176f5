# A command failed without saying that its change may be stored

- **Found by:** a model tester of the fixes for requests' outcomes.
- **How it showed:** After Ctrl-C, or with a paused coordinator, `shardstat query` exited with a transport error although its `INSERT` was stored.
- **Cause:** Only a node's reply could say that an outcome is unknown.
- **Fix:** The Go client records whether an attempt may have reached a node. Unless a final reply follows, the error matches `ErrUnknownOutcome`, and every command explains it.
- **Test:** `TestCallWithoutAFinalReplyHasAnUnknownOutcome`.
- **Cost:** An interrupted query prints that sentence too, because the client does not parse SQL.
