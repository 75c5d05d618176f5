# `--date-order mdy` was ignored for dates with dots

- **Found by:** a model tester of the loader.
- **How it showed:** `01.02.2024` was stored as 1 February.
- **Cause:** The day-first layout with dots was listed as unambiguous.
- **Fix:** It applies only without an order, or with `dmy`.
- **Test:** `TestDateOrderAppliesToEverySeparator`.
- **Cost:** None.
