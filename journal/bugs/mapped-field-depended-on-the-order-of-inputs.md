# Inputs without a mapped field were refused if they came first

- **Found by:** a model tester.
- **How it showed:** 6 of 12 objects were loaded, and all 12 in the opposite order.
- **Cause:** The field counted as present only once an earlier input of the process had it.
- **Fix:** Such a file or object is loaded again after the others. An input that has only some of the mapped fields verifies those.
- **Test:** `TestScenarios/late_field`, `TestALaterFileOfTheCommandVerifiesAMappedField`
- **Cost:** One more listing after such a failure.
