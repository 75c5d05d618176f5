# A bucket follower exited while its table was dropped

- **Found by:** a model tester.
- **How it showed:** With 1,100 loaded objects, it opened each again after `DROP TABLE`, and exited for more than 1,000 failed objects.
- **Cause:** It discarded its index for the missing table, and an error of all objects counted as one of each.
- **Fix:** A table that has disappeared fails the poll, which is repeated. Failures of the store, of `$TMPDIR` or of workers end a poll at the limit, but not the follower. They stay errors of one object, since one object that is too large for `$TMPDIR` must block no other. A follower that has found all objects loaded also no longer creates a dropped table again.
- **Test:** `TestMissingTableDoesNotCountAsFailedObjects`, `TestOutageOfTheStoreEndsAPollButNotAFollower`
- **Cost:** None.
