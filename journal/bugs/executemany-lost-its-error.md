# psycopg's executemany lost the error of an INSERT

- **Found by:** a model tester.
- **How it showed:** With autocommit, an invalid row gave `cannot exit pipeline mode while busy` without a SQLSTATE, and the connection was unusable.
- **Cause:** A change runs at its commit, so Execute was answered with a command tag and Sync with the error. The driver expects no error there.
- **Fix:** The tag is withheld until the next message. If that is the Sync, the error of the commit replaces it. Binding the change at Execute would have covered a missing table, but not a cancellation or an unknown outcome. After a Flush the error still follows the tag, as that of a deferred constraint does in PostgreSQL.
- **Test:** `TestFailedCommitAtSyncReplacesTheCommandTag`.
- **Cost:** None: replies are buffered until a Flush or a Sync anyway.
