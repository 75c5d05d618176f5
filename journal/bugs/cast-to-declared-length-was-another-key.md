# A cast to a column's own length was another key of grouping sets

- **Found by:** A model tester of SQL and the console.
- **How it showed:** With `z varchar(3)`, `ROLLUP (z::varchar(3), z)` had NULL for `z` in the subtotal. PostgreSQL has the value.
- **Cause:** PostgreSQL's parser drops a cast to the type and the modifiers that a value has, so both keys are one. The check of casts did not know the declared length.
- **Fix:** The check also removes a cast to `varchar(n)` or `numeric(p, s)` whose operand may have those modifiers, and refuses the expression if it then reads other keys.
- **Test:** `TestCastToTheDeclaredModifiersIsNoSeparateKey`.
- **Cost:** The modifiers of a grouped or materialized subquery's column are not known, so such a column beside its cast is refused if a column of the table or an earlier cast has those modifiers.
