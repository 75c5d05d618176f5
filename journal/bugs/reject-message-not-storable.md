# A reject whose message was not UTF-8 blocked its shipper or partition

- **Found by:** a model tester.
- **How it showed:** A key in Latin-1 above an array of records gave 500 on every retry.
- **Cause:** The message quoted the key, and was neither escaped nor truncated.
- **Fix:** It is, like the record and the value.
- **Test:** `TestDamagedLinesFailNoBodyAndIgnoreItsOtherLines`.
- **Cost:** None.
