# Workers continued `LIKE ANY` after the query had ended

- **Found by:** a model tester of queries.
- **How it showed:** With 20,000 infix patterns on 500,000 records, both workers used a core a minute after the timeout of 5 s.
- **Cause:** A scan checked its context once per page, and a disjunction or conjunction evaluated all of its patterns on that page. The rows of one page can also make a single pattern evaluate every text of its segment, which took 9 s with texts of 8 KB.
- **Fix:** They yield before each pattern, and a pattern after each group of 1,024 texts or 96 single ones. A ranking that tests the patterns on its keys, and a scan of a day file, yield likewise. The context is an argument, because a filter is kept between rounds and outlives the context that compiled it. The scan drops an interrupted page.
- **Test:** `TestCancellationInterruptsAListOfPatterns`, `TestCancellationInterruptsAPatternWithinAPage`.
- **Cost:** One type assertion for each operand and page, and one yield for each pattern and page. A pattern loads one atomic counter for each block or run of codes. A count with one pattern on 10^6 records took 267 to 300 ms of CPU time, against 267 to 303 before.
