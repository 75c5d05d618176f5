# Open: a request that a proxy delays can change a later table

- **Found by:** a model that was fixing [late requests](../late-requests.md).
- **How it showed:** A proxy forwarded a batch and a `DROP TABLE` after their client had left and the table had been created again. Both took effect.
- **Cause:** The request names only the table, and arrives on an open connection.
- **Fix:** None is possible on the server. It gets the same bytes at the same time as from a client that means the new table, and has never seen the request before, so it would have to refuse every request without a time or a `Table-Definition`. That would break curl and the log shippers, at least for every name that was ever reused. The Go client and the commands send a time with each statement.
- **Test:** `TestRequestThatAProxyDelaysDoesNotChangeALaterTable` expects the failure.
