# A declared time with two different months was accepted

- **Found by:** a model, by reading.
- **How it showed:** With the mistyped `%{%F %H:%m}t`, the line `2024-03-01 10:37` was stored at 10:00 without a message.
- **Cause:** The first conversion of a component gave its value, and the others were only skipped.
- **Fix:** A component that one directive repeats must have one value. So must the year, month and day of several directives, unless both have a whole date, which may be another event's. Refusing the format instead would refuse a server that really logs it.
- **Test:** `TestDeclaredTimePatterns`.
- **Cost:** The repetitions are listed once for a layout, so a layout without one pays nothing.
