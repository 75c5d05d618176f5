# The zone `GMT+00:00` was refused as ambiguous

- **Found by:** A model tester of SQL.
- **How it showed:** `ts AT TIME ZONE 'GMT+00:00'` was an error. Release 0.2.0 and PostgreSQL answer it.
- **Cause:** A regression: the refusal of `GMT+02:00` also matched a zero offset, whose sign has no effect.
- **Fix:** `CheckNoFixedOffset`, which arguments, literals and options share, accepts a zero offset.
- **Test:** `TestZeroOffsetIsNotAmbiguous`.
