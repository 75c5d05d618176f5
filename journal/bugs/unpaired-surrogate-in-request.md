# An unpaired surrogate became U+FFFD

- **Found by:** A model tester of SQL, the PostgreSQL port and the console.
- **Symptom:** A parameter with the JSON escape `\udce9` counted another object.
- **Cause:** Only the raw bytes were checked, and encoding/json replaces such an escape.
- **Fix:** The request gets 400.
- **Test:** `TestUnpairedSurrogateIsRefused`
- **Costs:** None.
