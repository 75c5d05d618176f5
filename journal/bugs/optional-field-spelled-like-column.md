# An optional mapped field was refused if it was spelled like its column

- **Found by:** a model tester.
- **How it showed:** `map=customer=Customer&ignore=customer` gave 400 for every batch.
- **Cause:** The ignored name was taken for that of the field.
- **Fix:** The name of a mapped column only makes its field optional.
- **Test:** `TestOptionalMappedFieldMayBeSpelledLikeItsColumn`.
- **Cost:** None.
