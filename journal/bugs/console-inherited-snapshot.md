# A new query in the console read a link's snapshot

- **Found by:** a model tester of the console.
- **How it showed:** After a link or a receipt was opened, every later query read its snapshot, also after a reload.
- **Cause:** The form did not know who had set the snapshot.
- **Fix:** A snapshot that came with a statement is dropped when that statement is edited.
- **Test:** `TestReceiptIsNotDownloadedInPartAndLendsNoSnapshot`.
- **Cost:** None.
