# A failing generated column refused a whole batch despite quarantine

- **Found by:** a model tester.
- **How it showed:** One division by zero among 100 records stored none, from a request, a file or an object. A Kafka partition found the message by halving, at 240 messages a second, and never if the failure had the code `unsupported`.
- **Cause:** The worker computed the columns after the parser had chosen the rejects, and a loader sends no lines.
- **Fix:** The parser can compute the columns for each row. A loader or consumer with quarantine always does; a worker parses again after a failure. An unsupported argument is invalid input.
- **Test:** `TestRecordThatFailsAGeneratedColumnIsQuarantinedOnce`, `TestOnlyTheRecordThatFailsAGeneratedColumnIsQuarantined`, `TestUnsupportedArgumentOfAGeneratedColumnIsInvalidInput`.
- **Cost:** With quarantine and one `split_part` column, the loader of 500,000 records takes 2.2 to 2.4 s of CPU time instead of 1.8 to 2.0 s.
