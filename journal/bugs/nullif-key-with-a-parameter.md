# `GROUP BY nullif(varchar_column, $1)` was refused

- **Found by:** A model tester of the clients.
- **How it showed:** With the same call in the select list, the column "must appear in the GROUP BY clause". 0.2.0 answered it.
- **Cause:** `nullif` built a comparison of `varchar`, which fixed the parameter's type, and then replaced it by one of `text`. So the first use of the parameter had no cast, and the second had one.
- **Fix:** It builds only the comparison of `text`, the type that PostgreSQL infers. And keys are matched only [after the inference](reused-parameter-took-its-type-from-where.md), when all uses have one type.
- **Test:** `TestGroupKeyCanRepeatNullIfWithParameter`.
- **Cost:** None.
