# A file and an equal object counted twice if they were loaded at once

- **Found by:** a model developer, and a model tester.
- **How it showed:** 300 records became 600, with exit status 0.
- **Cause:** Each loader compared before the other's first commit, and an object takes no claim.
- **Fix:** Both have a tag of their first row, and the first commit of each requires that the other's is absent.
- **Test:** `TestScenarios/concurrent_file`.
- **Cost:** One read of the catalog for each new file.
