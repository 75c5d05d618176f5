# A fetch quota stopped a Kafka consumer

- **Found by:** a model tester.
- **How it showed:** With a backlog and a quota of 400 KiB/s, no message was stored.
- **Cause:** A throttled response has no topic, which counted as an error and discarded the fetched batches.
- **Fix:** Only that request is repeated, after the throttle time.
- **Test:** `TestThrottledFetchIsRepeated`.
- **Cost:** None.
