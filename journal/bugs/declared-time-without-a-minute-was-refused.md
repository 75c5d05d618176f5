# --log-format refused a time with an hour and no minute

- **Found by:** a model tester.
- **How it showed:** `%{%FT%H}t` failed with `has no hour and minute`.
- **Cause:** A time of day needed both.
- **Fix:** Such a time is the start of its hour. It is the last choice for `ts`, so a layout with another time keeps its values. A second without a minute stays refused, since that is usually `%m` for `%M`.
- **Test:** `TestDeclaredTimeWithAnHourAndNoMinuteIsAccepted`.
- **Cost:** None.
