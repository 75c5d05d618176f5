# The changelog listed only some causes of the zero sum

- **Found by:** a model tester, who verified receipts of release 0.4.0 after the upgrade.
- **How it showed:** Receipts of plain joins did not verify, although the changelog's five circumstances did not apply: a condition on both sides, a computed join key, a mode in the select list. `corr` was 1.06 instead of 0. A customer could conclude that a wrong bill was right.
- **Cause:** The entry listed the examples of the first report. Release 0.4.0 was wrong in every plan that did not aggregate before the join.
- **Fix:** The entry names the joined column, and no circumstances.
- **Test:** None; the answers were already right.
