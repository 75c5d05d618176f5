# A key with `COLLATE` was merged with the plain one

- **Found by:** A model tester of SQL, the PostgreSQL port and the console.
- **Symptom:** `ROLLUP (x COLLATE "C", x)` had a value instead of NULL in its subtotal.
- **Cause:** Both keys bound to one node.
- **Fix:** The collated key gets a stand-in.
- **Test:** `TestCollatedKeyIsAKeyOfItsOwn`
- **Costs:** Repeating such a key other than as a whole select item is refused.
