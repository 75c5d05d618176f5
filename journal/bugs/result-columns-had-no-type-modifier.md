# The description of a result had no length, precision or scale

- **Found by:** A model tester of the clients.
- **How it showed:** The PostgreSQL port described `numeric(p, s)` and `varchar(n)` without a type modifier, so pgJDBC's `getPrecision` and `getScale` of a `numeric` were 0.
- **Cause:** A bound column had only a type, and the port always sent -1.
- **Fix:** `findTypeModifiers` derives them from the syntax of a select item, as PostgreSQL's `exprTypmod` does, and relations pass them on. A set operation, `VALUES` or `USING` keeps only those that all of its inputs have.
- **Test:** `TestResultHasTheTypeModifiersOfPostgres`. All of 6,000 generated statements had the description of PostgreSQL 15.
- **Cost:** None.
- **Later:** An array, its element, and a subquery's reference to an outer column had none at first. An array now has those that all of its elements have, and binding a subquery records those of its outer columns (`TestArrayElementHasItsTypeModifiers`, `TestArraysAndOuterColumnsHaveTheTypeModifiersOfPostgres`).
- **`format_type`:** A model tester of exports saw that `\gdesc` in psql still omitted them, because `format_type` printed only the length of a scalar `varchar`. It now prints those of a `numeric` and of arrays too (`TestFormatTypePrintsTheTypeModifiersOfPostgres`).
