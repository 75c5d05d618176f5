# With day files, a query on one client read a whole projection or evaluated a whole dictionary

- **Found by:** a model tester of costs.
- **How it showed:** `client_ip = '...'` leaves 6 of 1.2 x 10^8 records. Their median read 704 MB on every run, and a regular expression on their URLs timed out. The segments answered both in at most 0.1 s.
- **Cause:** A plan compared projections only with each other, and none is sorted by the client. The estimate that precedes the evaluation of a dictionary counted each condition that the totals lack as true.
- **Fix:** `dayscan.costLimit`. Each scan and each evaluation is charged before it starts, and the task goes to its segments once the charges exceed their estimated cost. [The design](../cost-check.md#a-limit-on-the-cost-of-day-files) has the options. An expression is also left to the segments if the filter leaves few of its texts.
- **Test:** `TestDayFileReadsLittleMoreThanSegmentsForOneClient`, `TestFilterThatLeavesManyRecordsKeepsItsDayFile`, `TestQueriesThatLeaveTheirDayFilesEqualTheReference`.
- **Cost:** A query with a condition on an identifier, a measure or an attribute that reads over one byte of cells per 32 records also searches one dictionary per segment and condition. Other queries pay nothing.
