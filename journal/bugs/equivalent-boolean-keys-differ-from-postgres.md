# Two equivalent Boolean keys of grouping sets differed from PostgreSQL

- **Found by:** A model tester of upgrades and SQL. A generator of equivalent keys then showed the other forms.
- **How it showed:** With the keys `c = true` and `c`, or `NOT (s IS NULL)` and `s IS NOT NULL`, in different sets, an expression had a value where PostgreSQL 15 has NULL. `GROUP BY s, ROLLUP (s BETWEEN 1 AND 2) HAVING s BETWEEN 1 AND 2` lacked rows. 627 of 19,719 generated statements differed.
- **Cause:** PostgreSQL matches keys twice: by its parse tree, and after its planner's simplification. The checks took notations for equal that only shardstat's parser merges, exempted a select item by its value instead of its spelling, and did not ask whether two keys become equal. They also lacked some of the planner's steps: splitting and factoring `HAVING`, `IS DISTINCT FROM NULL`, and the inlining of functions such as `round(x)`.
- **Fix:** One rule, with a bound on each side. An expression must read the same keys by the strictest equality, that of its keywords and operators, and by the loosest, that of the simplified forms, under which each of those keys must also be unique. Otherwise it is refused. None of 49,272 statements of two seeds differs now.
- **Failed attempt:** Checking only the uses of keys left 42 differences, mostly because PostgreSQL's parser makes one key of `s NOT IN (1)` and `s <> 1`. Two such operations are now refused as keys of different sets.
- **Rejected:** Answering these forms. That needs an exact copy of PostgreSQL's parse tree, with type modifiers and collations, in which each mistake is a wrong answer. The three known false refusals therefore remain.
- **Test:** `TestEquivalentBooleanKeysOfGroupingSetsAreRefusedOrMatchPostgres`, `TestEquivalentKeysOfGroupingSetsMatchPostgresOrAreRefused`, `TestOrdinaryKeysOfGroupingSetsMatchPostgres`.
- **Cost:** 2,572 of the 19,719 statements, which mix equivalent expressions on purpose, had PostgreSQL's answer on the test's rows and are now refused, such as `trim(x)` beside the keys `x` and `btrim(x)`. None of 7,500 statements with ordinary keys is refused. The simplified form is still a model of the planner: a step that it lacks needs a family in the generator.
