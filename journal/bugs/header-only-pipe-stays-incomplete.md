# Open: a pipe with only an unterminated header stays listed as incomplete

- **Found by:** a model tester of the fixes for pipes.
- **How it showed:** `loads` still listed it after the whole content was loaded. The counts were right. An unterminated first log line after leading NULs does the same.
- **Cause:** The incomplete load is identified by its content, which a later pipe matches only if that content is its header and first record.
- **Fix:** None was tried. Identifying it by the source alone let an unrelated pipe clear a true loss.
- **Test:** `TestCompletePipeClearsTheIncompleteLoadOfItsUnterminatedHeader` expects the failure.
