# An access log left a new column NULL

- **Found by:** a model tester of the storage.
- **How it showed:** For a heartbeat after `ADD COLUMN user_agent`, batches got 200 and stored NULL. A new generated column was not evaluated.
- **Cause:** The worker parsed with its cached definition.
- **Fix:** That of [the renamed table](batch-stored-in-renamed-table.md).
- **Test:** `TestBatchUsesCurrentTableDefinition/extended_0` and `generated_0`.
