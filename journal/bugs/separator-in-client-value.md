# A separator in a URL moved its numbers into the size

- **Found by:** a model tester of the loader.
- **How it showed:** With an unquoted layout separated by `|`, `GET /items?ids=17|404|73512209|8` was stored with 73,512,209 bytes.
- **Cause:** Each field took the shortest value that let the rest match. A second match was never looked for, and servers do not escape `|`, commas or spaces.
- **Fix:** `ambiguityResolver` considers every match of a declared layout that a server could have written, with any text in the fields of a client. Matches that disagree make a bad record. A request without a protocol version has no headers, which gives an ordinary URL with separators one match. A first version let `$msec` absorb separators, and so refused that URL.
- **Test:** `TestNoClientValueMovesOrHidesARecordInAnyLayout`, `TestSeparatorsWithinValues`.
- **Cost:** Each line of a declared layout is matched twice. An ambiguous line stops a load without quarantine. Detected layouts are unaffected.
