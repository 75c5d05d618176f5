# A stalled upload got 400, and ended its follower

- **Found by:** a model tester of the loader.
- **How it showed:** A proxy held one body for 35 s. The follower exited; a log shipper would have dropped the batch.
- **Cause:** Every error while reading a body was `invalid_input`.
- **Fix:** A body that stalls or is cut off gets 503, on every route. The error no longer wraps an unexpected end of file, so a decompressor cannot take it for the end.
- **Test:** `TestIncompleteBodyGetsARetryableStatus`.
- **Cost:** None.
