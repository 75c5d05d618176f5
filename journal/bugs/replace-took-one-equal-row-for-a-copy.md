# `--replace` retracted a load that shared one row under another header

- **Found by:** a model, as a lead.
- **Symptom:** `--replace` of a one-row CSV file retracted a load of 101 records. The files had different names and columns, and an equal first row of at least 64 bytes.
- **Cause:** The anchor of a long first record covers neither the header nor the name, and any anchor allowed `--replace`.
- **Fix:** That anchor, or an equal only row, needs the same header line or the same name too. A corrected header still replaces a load if further rows are equal.
- **Test:** `TestReplaceNeedsAnEqualHeaderOrNameBesidesOneEqualRow`
- **Cost:** A one-row file whose header was corrected under a new name needs `retract`, which the message says. Nothing tells it from an independent file.
