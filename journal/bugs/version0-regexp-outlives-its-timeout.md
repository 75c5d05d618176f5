# The regular expression of an earlier generated column outlives a timeout

- **Found by:** A model tester of upgrades.
- **How it shows:** With a text of 60,000 bytes and a pattern whose matches cost quadratic time, workers were still busy 7 s after the query's timeout.
- **Cause:** Such a column keeps the matcher of 0.2.0, so that recomputed and stored values are equal. Package `regexp` finds all matches of a text in one call.
- **Fix:** None was tried. That package cannot resume at an offset, and a search of a suffix changes the meaning of `^` and `\y`. The wrong answers that the earlier matcher prevents are worse.
- **Test:** `TestVersion0RegexpStopsWithinOneText` expects the failure.
