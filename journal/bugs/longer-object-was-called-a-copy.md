# An object that extends a loaded file was called its copy

- **Found by:** a model tester.
- **How it showed:** Accepting it, as the message said, left 50 of 150 records out. A shorter object counted twice.
- **Cause:** The match with a file's load compared no lengths, and gave up for an object that ended between two checkpoints.
- **Fix:** The message of a longer object names its further records and a remedy that stores them. A shorter one is compared by its rows, as a shorter file is.
- **Test:** `TestScenarios/other_length`.
- **Cost:** One query for an object that ends within a file's load.
