# Open: two repeated requests make an ordinary rotation a gap

- **Found by:** `TestModel`, with one client and seed 83.
- **How it showed:** A gap for 13 requests. It depends on the fraction of the second in which the test starts.
- **Cause:** In the second of a rename, one client sent two requests twice, so the old file ends with the two lines that begin the new one.
- **Fix:** None is possible from the files: `mv` and `tail -n 2` leave the same bytes and file times. Exempting the second of the rotation stored 2 to 4 records twice in three scenarios of `provenance.txt`, and dropped the refusal of a fourth.
- **Test:** `TestRotationLoadsAFileThatBeginsWithTheLastTwoRequestsOfItsPredecessor`, an expected failure.
- **Cost:** None.
