# A double click on Run stored an INSERT twice

- **Found by:** a model tester.
- **How it showed:** The console stored the rows of one `INSERT` twice.
- **Cause:** Run was disabled only while the statement was in flight, which is shorter than a double click.
- **Fix:** The console asks before it sends the same `INSERT` again, unless that was refused. The browser's click count would miss a slow click and a held key. A reused request ID would report success for a deliberate repeat that stores nothing.
- **Test:** `TestSecondClickOnRunStoresNoRowsWithoutConfirmation`, in Chromium.
- **Cost:** A deliberate repeat takes one more click.
