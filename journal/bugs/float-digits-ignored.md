# `extra_float_digits` was accepted and ignored

- **Found by:** a model tester of the clients, as a lead; a model reproduced it.
- **How it showed:** After `SET extra_float_digits = 0`, the sum of the doubles 0.1 and 0.2 was `0.30000000000000004`, where PostgreSQL rounds to 15 digits. Any text was a valid value.
- **Cause:** The setting existed only because drivers send it.
- **Fix:** Only 1 to 3 are accepted, which all mean the shortest exact text. Honoring lower values would also change casts to text, and so make answers and receipts depend on the setting.
- **Test:** `TestFloatDigitsThatWouldRoundAreRefused`.
- **Cost:** A client that sends 0 at startup cannot connect.
