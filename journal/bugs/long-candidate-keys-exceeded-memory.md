# Long keys of a search for leaders exceeded the memory

- **Found by:** a model tester.
- **How it showed:** `HAVING count(*) > 1` on 150,000 URLs of 4,000 bytes took 4.8 GiB with `--memory 1GiB`.
- **Cause:** A leaf decoded all candidates of a group at once, into a growing buffer whose earlier arrays the keys kept alive. Front coding hides the size of such keys, so verifiers and the driver expanded small messages without a reservation too.
- **Fix:** A leaf decodes 1,024 keys at a time. The buffers of every handler, the finished reports of the parts, and the leaders on the driver are reserved as they grow. So are the decoded groups of a request, which had the same stale arrays, and the results of the earlier rounds of a divided step. After a refusal the keyed exchange takes over.
- **Test:** `TestLongKeysThatPassAHavingAreReserved`, `TestFrontCodedKeysAreReservedWhereverTheyAreDecoded`, `TestDecodedGroupsShareOneArray`.
- **Cost:** A comparison for each key. Buffers below 256 KiB take no reservation.
