# Headers that ended with a time made a request a bad record

- **Found by:** A model, while it fixed the reading of line fragments.
- **Symptom:** In a declared layout with a separator other than a space, a request with two quoted values that ended with `[time] ` was refused as two records.
- **Cause:** `hasSecondRecord` took each quote that no space follows for an opening one.
- **Fix:** It does not apply to a line that matches the declared layout without an unescaped quote in a value.
- **Test:** `TestNoClientValueMakesALineTwoRecords`
- **Cost:** None.
