# A null or misspelled HTTP parameter was the empty text

- **Found by:** a model tester of the clients.
- **How it showed:** `{"value": "acme"}` and `null` selected the empty customer. `?snapshot=` and a purge's body were ignored.
- **Cause:** Parameters and `Load-Range` were decoded leniently, and only the batch route checked its URL.
- **Fix:** All JSON is decoded strictly, and each route refuses what it does not read. `{}` stays the empty text, because receipts write it so.
- **Test:** `TestNoPartOfARequestIsIgnoredOrReplaced`.
- **Cost:** None.
