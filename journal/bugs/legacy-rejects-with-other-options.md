# Open: a request with other options shares the rejects of a legacy request

- **Found by:** a model that was reading the code.
- **How it showed:** In a test, 0.2.0 had stored a body with `set=object_id=a`. With `set=object_id=b` and `dedup=content`, its reject was not stored a second time, as in 0.2.0.
- **Cause:** The identity under which earlier releases stored rejects covers the body, but no option.
- **Fix:** None is exact. The stored state is the same if the first request had the second one's options and failed after its rejects, and then [they must not be stored again](legacy-rejects-stored-twice.md). Searching for the first request's batch would need its options. A refusal would block valid records for a row that the table of rejects already has.
- **Test:** `TestRejectsOfALegacyBodyWithAnotherConstantAreStored` expects the failure.
