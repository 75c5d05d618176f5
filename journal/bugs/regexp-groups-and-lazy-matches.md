# Regular expressions chose other matches and groups than PostgreSQL

- **Found by:** The journal and the documents.
- **Symptom:** `substring('/img/thumb/x' FROM '^/(img|img/thumb)/?.*')` gave `img`, and patterns with a lazy quantifier matched other text.
- **Cause:** Package regexp prefers the first alternative. PostgreSQL takes the longest or shortest whole match, and then divides it by the greediness of each part.
- **Fix:** A parser and lazily built automata that follow PostgreSQL's rules, each match in linear time.
- **Test:** `TestSameScalarValuesAsPostgres/regular_expressions`, `TestStoredPerlPatternsKeepWorking`
- **Costs and alternatives:** About 900 lines instead of a library. Refusing ambiguous patterns would have stopped the writes to tables whose generated columns use one. A pattern may now expand to at most 100,000 states.
