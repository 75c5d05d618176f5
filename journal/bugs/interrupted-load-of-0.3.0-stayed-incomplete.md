# A load with bad records that was interrupted under 0.3.0 stayed incomplete

- **Found by:** a model tester.
- **How it showed:** After the upgrade the loader stored the rest of the file, and `loads --check` still listed it as `incomplete`.
- **Cause:** The count that 0.3.0 recorded includes bad records, and was compared with the valid ones.
- **Fix:** That count is compared with the records and the rejects, as 0.3.0 did.
- **Test:** `TestInterruptedLoadOfRelease030WithABadRecordCompletes`, in which a copy without the last line leaves the load incomplete.
- **Cost:** None.
