# One statement on one pin printed `1 mon` or `30 days`

- **Found by:** A model tester of the dispute tools.
- **Symptom:** A few of 1,000 runs differed, and their receipts did not verify.
- **Cause:** A group was printed as its first member, in the order of the workers' replies.
- **Fix:** It is printed as the member with the smallest key.
- **Test:** `TestGroupOfEqualIntervalsIgnoresTheOrderOfReplies`
