# The records of an accepted copy were lost when its original was replaced

- **Found by:** a model tester.
- **How it showed:** A bucket had 200 records and the table 100, and the check before billing passed.
- **Cause:** The accepted load did not name its original.
- **Fix:** It has a tag with that ID. The commit of the swap lists it as incomplete, and it cannot be accepted again before a loader has compared it.
- **Test:** `TestScenarios/replaced_original` and `retracted_original`.
- **Cost:** One read of the tag index in each swap.
