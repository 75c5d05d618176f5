# The accepted copy of a corrected object counted twice after another upload

- **Found by:** a model tester.
- **How it showed:** A table had 200 rows for 100 once the copy was compressed under its key. If the copy was corrected like its original, `loads --accept` failed for its earlier version, which stayed listed.
- **Cause:** Only the attempt with the object's ETag named the original to compare with. Only a successful load cleared the attempts of earlier versions.
- **Fix:** The attempts of every version of the key are considered, until the key has a load with records. Listing a version as a copy clears the earlier ones whose original has been replaced.
- **Test:** `checkRecompressedCopyOfCorrectedObject` and `checkCorrectionOfOriginalAndCopy` in `internal/ingest/bucket`.
- **Cost:** Other requests under the key of a copy need `--as-new` if they share a row with the original, or the times of one contain those of the other.
