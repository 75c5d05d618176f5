# Other lines of a batch decided whether a syslog header was skipped

- **Found by:** a model developer, by reading.
- **How it showed:** With a layout that begins with a client's text, a header became part of the first field in one batch and was skipped in another. A client could imitate one to choose the host.
- **Cause:** The first record decided, or with quarantine the majority.
- **Fix:** In a batch with a request that has no header, each line decides, by comparing its matches with and without the header. See [batching](../batching-independence.md#headers-before-a-clients-text).
- **Test:** `TestLinesWithAndWithoutHeadersHaveOneOutcomeInAnyBody`.
- **Open:** An imitation succeeds in a batch without such a request (`TestImitatedHeaderIsRejectedInAnyBody`). Comparing in every batch [rejected ordinary logs](syslog-lines-were-all-rejected.md).
- **Why no rule fixes it:** The imitated line and those of `TestLinesThatAllHaveHeadersAreStored` have the same form in the same layout, so only a fact from outside the batch can separate them. Remembering that a shard has sent a line without a header was rejected by reasoning: a client could still be first, and a retry could get another result.
- **Cost:** In a batch with both kinds of line, one with a header is matched three times.
