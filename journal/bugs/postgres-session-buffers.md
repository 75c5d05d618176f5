# One PostgreSQL session exceeded `--memory`

- **Found by:** a model tester of the clients.
- **How it showed:** A pipeline without a Sync, or 16 portals with large arrays, took a coordinator to two or three times its budget.
- **Cause:** Small replies were buffered until a Sync, and parameters were not reserved.
- **Fix:** Replies pass through a bounded buffer. Parameters are reserved before they are decoded, until their portal has run.
- **Test:** `TestPipelineIsAnsweredBeforeItsSync`, `TestParametersOfOpenPortalsAreReserved`.
- **Cost:** An array parameter needs 256 bytes of the SQL class per element.
