# A statement in Latin-1 matched nothing

- **Found by:** a model tester of the disputes.
- **How it showed:** A name with the byte 0xFC gave a count of 0, and its receipt did not verify.
- **Cause:** The PostgreSQL port did not check the encoding, and JSON replaced the byte in the client and in the HTTP API.
- **Fix:** Statements, parameters, settings and JSON bodies that are not UTF-8 are refused.
- **Test:** `TestInvalidUTF8IsRefused`, `TestNoPartOfARequestIsIgnoredOrReplaced`.
- **Cost:** None.
