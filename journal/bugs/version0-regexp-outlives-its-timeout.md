# The regular expression of an earlier generated column outlived a timeout

- **Found by:** A model tester of upgrades.
- **How it showed:** With a text of 60,000 bytes and a pattern whose matches cost quadratic time, workers were still busy 7 s after the query's timeout.
- **Cause:** Such a column keeps the matcher of 0.2.0, so that recomputed and stored values are equal. Package `regexp` finds all matches of a text in one call.
- **Fix:** A long search reads its text through a reader that checks the context. Each later match is a separate search by an NFA simulation of the package's program, which starts at an offset and keeps the meaning of `^` and `\y`. A million generated patterns and texts had the same matches and groups as the single call.
- **Failed attempt:** The later searches first used the pattern after one arbitrary character. A pattern at the package's limit of size or depth has no room for that character, and still ignored the timeout.
- **Test:** `TestVersion0RegexpAtTheDepthLimitStopsWithinOneText`, `TestVersion0RegexpStopsWithinOneText`, `TestVersion0RegexpStopsWithinOneSearch`, `TestInterruptibleVersion0SearchesEqualThoseOfPackageRegexp`.
- **Cost:** Long texts lose the package's fast search for a literal prefix. A later search copies the offsets of the groups whenever a thread enters or leaves one.
