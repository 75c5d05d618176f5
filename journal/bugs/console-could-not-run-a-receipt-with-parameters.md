# The console could not run a receipt with parameters

- **Found by:** a model tester of SQL and the clients.
- **How it showed:** Run on the receipt of a psycopg query gave "there is no parameter $1". Its link to the query lacked them too.
- **Cause:** A request that repeated a receipt took its settings, but not its parameters, and the form has no field for them.
- **Fix:** Such a request takes the receipt's parameters if it has none, and the link names the receipt.
- **Test:** `TestRunRepeatsTheParametersOfAnUnchangedReceipt`.
- **Cost:** None.
