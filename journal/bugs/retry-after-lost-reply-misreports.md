# A retry after a lost reply reported its second result

- **Found by:** a model tester of the catalog.
- **Symptom:** `retention 60s` expired every record and printed that it had expired none. `retract` and `purge` printed 0 records, and `DROP TABLE`, `snapshot pin` and `restore` failed although they had succeeded.
- **Cause:** The client repeated the request without an ID, so the catalog applied it again.
- **Fix:** All attempts share an ID and get the first result. See [late requests](../late-requests.md).
- **Test:** `TestRepeatedRequestGetsItsFirstResultAndChangesNothing`, `TestRestoreSucceedsAfterALostReply`, `TestRequestThatEndsBeforeItsCommandHasOneResult`.
