# An EXISTS that read the result of another tested the wrong rows

- **Found by:** a model tester.
- **How it showed:** A view had an `EXISTS` column, which an `EXISTS` in `ON` compared with its own rows. Customers with a rebate were missing.
- **Cause:** Each `EXISTS` loops over the rows of a key, with a variable that is named after its depth. The join substituted the view's loop into the other afterwards, with the same name.
- **Fix:** A loop restores the variable when it ends.
- **Test:** `TestExistsReadsTheResultOfAnotherExists`, `TestEveryPlanGivesTheSameAnswer`.
- **Cost:** One copy of a value for each loop.
