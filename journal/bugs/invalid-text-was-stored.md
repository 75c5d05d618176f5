# A NUL or invalid UTF-8 was stored, and clients got other values

- **Found by:** a model tester of clients.
- **How it showed:** psql printed `acme` for `acme\0eu`. A columnar batch with `acme\xff` made `receipt verify` report a mismatch.
- **Cause:** Each text format checked its own input. Columnar batches, and SQL over HTTP, had no check.
- **Fix:** `Batch.Validate`, which every write passes, checks each text, with the one function that the formats and the PostgreSQL port use. HTTP refuses a NUL in a statement or a parameter. The parser cannot, since stored views must keep parsing. Texts that 0.4.0 has stored stay as they are.
- **Test:** `TestTextsMustBeUTF8WithoutNUL`, `TestNULIsRefusedInStatementsAndParameters`.
- **Cost:** Two passes over a batch's texts per validation, each at memory speed for ASCII. Not measured separately.
