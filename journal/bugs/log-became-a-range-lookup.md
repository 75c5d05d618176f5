# A range join with a table of two rows was refused

- **Found by:** a model tester.
- **How it showed:** The bounds of the range were columns of a log with 300,000 records. The join failed because the ranges overlap too much, but worked with 1,800,000 records.
- **Cause:** Up to a million records, the table with the bounds becomes the lookup even if it is the larger one, since only it can be searched. Nothing followed a refusal.
- **Fix:** The statement is then bound again with the smaller table as the lookup. The memory must not decide the order of ties, so this applies only if a grouping hides that order.
- **Test:** `TestSmallerTableIsTheLookupIfTheLargerOneIsRefused`.
- **Cost:** The refused attempt comes first.

## Without a grouping

- **Fix:** The overlap is now counted before any match is reserved, so the rows alone decide that refusal, and the other side is valid without a grouping.
  That alone still got 413 on real processes, because all 300,000 records traveled to the driver, which tested the ranges. So the workers first drop the records without a match.
  Doing so in every join was not built: it would send the lookup to all workers, and add a computed filter to queries that are answered without one.
- **Wrong guess:** A `LEFT JOIN` from the log was listed as the remedy. It is refused for over 100,000 records, in 0.4.0 too.
- **Test:** `TestUngroupedJoinUsesTheSmallerTableIfTheRangesOfTheLargerOneOverlapTooMuch`. The check of plans forces the filter.
- **Cost:** One more pass over the sorted bounds of a range lookup. The join of 300,000 records with two rows takes about 2 s on a busy machine, including the refused attempt.
- **Open:** A lookup below the limit on the overlap can exceed the coordinator's memory. A node with more memory would answer in the other order, so that refusal stays (`TestUngroupedRangeJoinUsesTheSmallerTableIfTheLargerLookupIsRefused`).
  One order for both sides would change the answers of stored receipts. There was no time to accept an `ORDER BY` of all columns in place of the grouping.
