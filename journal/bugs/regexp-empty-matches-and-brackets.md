# Regular expressions missed empty matches, and misread brackets and escapes

- **Found by:** A model tester of regressions.
- **Symptom:** `regexp_count('/img/a.png', '[^/]*')` gave 3 instead of 5. `[[=a=]]`, `\x2Fa`, `\s` and the case of `s` and `k` differed too, and so did `\"` in `SIMILAR TO`.
- **Cause:** Empty matches were guessed from a probe text, and most of a pattern went to package regexp untranslated.
- **Fix:** The matcher of [the related bug](regexp-groups-and-lazy-matches.md) reads PostgreSQL's syntax itself, and continues a search in the real text.
- **Test:** `TestSameScalarValuesAsPostgres/regular_expressions` and `/similar_to`
- **Costs and alternatives:** Some Perl forms that PostgreSQL rejects, such as `[\w-.]`, are still accepted, for stored generated columns.
