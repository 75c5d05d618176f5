# After an upgrade, the copy of a JSON array in a bucket counted twice

- **Found by:** a model developer, and a model tester.
- **How it showed:** A renamed object that 0.4.0 had loaded was stored again if any text followed its last record, even a blank line.
- **Cause:** The stored digest ends with the last record, and the copy was looked up by a hash of its whole text.
- **Fix:** The content tag has the hash of that digest.
- **Test:** `TestScenarios/earlier_trailer`.
- **Cost:** The pass that hashes an object also finds the ends of its records.
