# The lines of a malformed CSV field became rows

- **Found by:** a model tester. No release has the bug.
- **How it showed:** With quarantine, the middle line of a field with backslash-escaped quotes was stored as a record.
- **Cause:** A field that spanned lines and ended badly was taken for a truncated line, so its other lines were read again.
- **Fix:** That recovery is removed. See [batching](../batching-independence.md#unclosed-quotes-and-brackets).
- **Test:** `TestTextOfAMalformedCSVFieldGivesNoRow`.
- **Open:** As in 0.4.0, a stray quote in the field's first line ends the record there, and the later lines are read as records (`TestTextAfterAStrayQuoteInTheFirstLineOfACSVFieldGivesNoRow`). An odd number of quotes does not show the case, since the whole field `"5" disk"` has one too.
- **Cost:** An unclosed quote before further lines fails its request, as in 0.4.0.
