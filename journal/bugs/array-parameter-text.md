# An array parameter selected other records

- **Found by:** a model tester of the clients.
- **How it showed:** `customer = ANY($1)` with `{acme, globex}` missed `globex`. Binary arrays lost their dimensions, and the binary `0.00` its scale.
- **Cause:** Parameters were parsed with the codecs of pgx, which read only what a server writes.
- **Fix:** Text arrays use the parser of array literals. Binary arrays are split by the server, which refuses several dimensions and other lower bounds.
- **Test:** `TestArrayParameterEqualsItsLiteral`, `TestBinaryParameterEqualsTheValueThatWasSent`.
- **Cost:** None.
