# After an upgrade, an extract of a deleted CDN log counted twice

- **Found by:** a model tester.
- **How it showed:** 400 requests became 600 to 900 records.
- **Cause:** A load of 0.3.0 has no line hashes, so its rows were compared with those of the new parser, in which `customer` differed.
- **Fix:** Such a comparison omits the columns that now come from another field, and ignores quotes, a doubled query and the host in `path`. If the log has its zone or fraction in a field of its own, it is also compared with the times that 0.3.0 stored.
- **Test:** `TestScripts`, "an extract of a deleted log is refused although its release has stored other values" and the two scenarios after it.
- **Cost:** Such a load refuses an independent file with a row that differs only in an omitted column. [Shifted fields](extract-counted-twice-after-shifted-fields.md) were a bug of their own.
