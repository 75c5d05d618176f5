# A retraction hid the files that were rotated after the retracted one

- **Found by:** a model tester of the loader.
- **Symptom:** They were neither stored nor a gap.
- **Cause:** The retracted load's tag was the only record that they were unread: a later load was open, a restart had left a later mark, or the position had moved to a file that was not its load's.
- **Fix:** Every start reads the position, leaves no mark beside open loads, and loads found files before the live one. The position moves before the directory is scanned again. A missing file of a retracted load is a gap of its own.
- **Test:** `TestRetractionOfALoadWhoseFileIsGoneKeepsTheGap`, `TestFollowerAgreesWithTheRotationModel`
