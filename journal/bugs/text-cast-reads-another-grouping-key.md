# A cast between text and varchar read another key of grouping sets

- **Found by:** A model tester of SQL and the clients, as a lead.
- **How it showed:** `SELECT c::varchar::text ... GROUP BY CUBE (c::varchar, c)` had a value where PostgreSQL has NULL, and the reverse. So had `lower(c::varchar)` and `c::varchar = 'a'`.
- **Cause:** PostgreSQL's planner merges consecutive casts that change no value, implicit ones included, before it matches expressions with keys. The binder kept them.
- **Fix:** An expression is refused if it reads other keys once the casts are merged, or if it contains a key that differs from another one only in such casts. A comparison of random casts with PostgreSQL showed the same for `varchar(n)` and `nullif`. Its last 5,000 queries had no difference.
- **Test:** `TestExpressionWhoseKeyDependsOnATextCastIsRefused`.
- **Cost:** PostgreSQL answers those forms. `TestKeyOfGroupingSetsWithAnotherCastIsAnswered` expects that failure.
- **Not imitated:** If the merged expression has no key to read, as in the total of `ROLLUP (c::varchar)`, PostgreSQL 15 returns the value of an arbitrary record. shardstat returns NULL.
- **Failed attempt:** The binder merged those casts before it matched keys, and took spellings that differ only in a cast without effect for one key. Of 25,000 generated statements, 9,881 instead of 9,568 were answered, and none wrongly. But only the second form of the expected failure passed, and five tested statements with right answers were refused, such as `upper(url::varchar(2))` under `ROLLUP (url, url::varchar(2))`: `isUseOfKey` finds no spelling for a rewritten node. It was undone. The change of the spellings was not tried alone.
