# A slow constant in a row condition or a generated column outlived its request

- **Found by:** a model tester of the clients.
- **How it showed:** A coordinator used a core for good after the client of `POST /v1/grants` had disconnected.
- **Cause:** Both kinds of expression were bound under `context.Background()`. The parser bound those of `CREATE TABLE` too, for any token.
- **Fix:** They are bound under the caller's context, and at their creation within a reservation. A stored expression reserves nothing, and each caller checks the context first, so that a timeout never counts as an invalid grant or column.
  The parser has no request, so its check ends after 100 ms. It only gives the error a position, and the execution repeats it.
- **Test:** `TestCancellationInterruptsTheConditionOfAGrant`, `TestCancellationInterruptsAGeneratedColumn`.
- **Cost:** `CREATE TABLE` binds each generated column once more.
