# Messages that 0.4.0 had consumed repeated after two unclean elections

- **Found by:** a model tester.
- **How it showed:** After an upgrade, an election of a replica in an early epoch and then of one in a later epoch gave 320 rows for 230 messages.
- **Cause:** A position of 0.4.0 has no spans, and the one that is derived from it covers only its last message.
- **Fix:** The position keeps 0.4.0's epoch and offset. On any branch, the entries below both count as consumed, and skipping them is a gap. Deriving all spans from the broker was rejected, since it fails if the first election precedes the first start.
- **Test:** `TestRandomElectionsRepeatNothingAndListEachLoss` with positions of 0.4.0: 97 of 2,000 seeds failed. A first version lost the range when a log seemed replaced, and failed 56 of 3,000. All 3,000 pass now.
- **Cost:** About 50 bytes in each such position. Messages of a branch that 0.4.0 never saw can be skipped, within that gap.
