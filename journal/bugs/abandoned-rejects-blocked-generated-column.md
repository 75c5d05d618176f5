# The rejects of a failed attempt blocked ADD COLUMN

- **Found by:** a model that was reading the code.
- **How it showed:** In a test, the check of a generated column of `t_rejects` read hidden rejects that no query would see and no operator could retract.
- **Cause:** The check reads all hidden batches, since a commit may still reveal them.
- **Fix:** Its beginning retracts the hidden rejects that no committed batch names. A commit that names them afterwards is refused and repeated.
- **Test:** `TestColumnCheckReadsOnlyTheRejectsThatCanBecomeVisible`.
- **Cost:** None.
