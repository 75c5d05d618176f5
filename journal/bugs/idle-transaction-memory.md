# Idle transactions held the memory of results that were sent

- **Found by:** a model tester of the clients.
- **How it showed:** Four idle psycopg connections made a fifth large query time out.
- **Cause:** A portal kept its rows and their reservation until the end of the transaction.
- **Fix:** Both are released with the last row. A client that reads nothing for 10 minutes is disconnected.
- **Test:** `TestSentResultHoldsNoMemory`.
- **Cost:** A cursor that is only partly fetched still holds its result.
