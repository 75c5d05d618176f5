# The dropped last line of a followed pipe was not listed

- **Found by:** a model tester of the loader.
- **How it showed:** 49 of 50 records were stored, and `loads` listed nothing. The exit status was 1.
- **Cause:** The [refusal of an unterminated line](stopped-pipeline-stored-a-truncated-record.md) followed a commit with the complete state.
- **Fix:** The follower marks the load as incomplete, or lists one without records. It also does so if it is stopped within a line.
- **Test:** `TestFollowedPipeThatEndsWithinARecordIsAnIncompleteLoad`.
- **Limit:** The line is neither printed nor quarantined.
