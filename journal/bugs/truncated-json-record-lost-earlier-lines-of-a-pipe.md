# A truncated JSON record lost the earlier lines of a followed pipe

- **Found by:** A model, after the fix for [stopped pipelines](stopped-pipeline-stored-a-truncated-record.md).
- **How it showed:** A followed pipe ended within a JSON record. The follower failed on that record without storing the complete lines before it.
- **Cause:** Those lines shared a chunk with the bad record, and a pipe cannot be read again.
- **Fix:** The follower first stores the terminated lines, and then parses the last one by itself.
- **Test:** `TestFollowerStoresTheLinesBeforeATruncatedJSONRecordOfAPipe`.
