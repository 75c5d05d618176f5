# nginx's byte escapes made consecutive JSON objects one reject

- **Found by:** a model, by reading.
- **How it showed:** A line of several objects was one bad record if one had `\xE4`. So was a record with that escape in a discarded nested value.
- **Cause:** The parser accepts `\xNN`, but these places asked `encoding/json` whether the text is valid.
- **Fix:** `isValidJSON` accepts the same escapes. The choice of a file's shape keeps the strict test, because the offsets of stored loads depend on it.
- **Test:** `TestConsecutiveJSONObjectsOnOneLineAreInferred`, `TestByteEscapeIsAcceptedInADiscardedNestedValue`.
- **Cost:** One substring search for each validation, and a copy of a value that has the escape.
