# Two time parameters of pgJDBC were refused or misread

- **Found by:** a model tester of SQL and exports.
- **Symptom:** A `java.sql.Time` (`10:00:00-05`) was no valid `time`. `date($1)` ignored the offset of its parameter, and so could give another day than PostgreSQL.
- **Cause:** The pattern of `time` had no offset. `date(x)` was always a cast, which PostgreSQL chooses only for a literal.
- **Fix:** The offset of a `time` is checked and ignored. An undeclared parameter of `date` is a `timestamptz`.
- **Test:** `TestUndeclaredTimeParameters`.
