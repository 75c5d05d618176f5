# Two spellings of one key of grouping sets become two keys

- **Found by:** A model tester of the clients.
- **Symptom:** With `ROLLUP (date(ts), ts::date)`, the subtotal has NULL in the second column. PostgreSQL has the date, because both are one expression.
- **Cause:** `separateKeys` took equal keys with different spellings for different expressions, which holds for a `CASE` that folds to a column, but not for a cast that the parser drops or spells otherwise.
- **Fix:** A type's name as a function is the same syntax as the cast. `checkSpellings` refuses other equal keys with different spellings, unless they are given by positions, or are a column and an operation that are both select items. A comparison of 9,000 random spellings with PostgreSQL then showed the same mistake in the uses of a key, as with `h + 1::bigint` beside the keys `h` and `h::bigint + 1`, which `checkKeyUses` now refuses.
- **Test:** `TestNotationsOfACastAreOneKey`, `TestEqualKeysWithOtherSpellingsAreRefused`, and `grouping_set_keys.sql` of `TestSameAnswersAsPostgres`
- **Costs:** Those forms are refused although PostgreSQL answers them. `TestKeyOfGroupingSetsWithAnotherCastIsAnswered` expects that failure.
- **Failed attempt:** See [text casts](text-cast-reads-another-grouping-key.md).
