# Folded constants were in no budget

- **Found by:** A model tester of the SQL dialect.
- **Symptom:** 1,500 times `repeat('x', 4000000)` in a 36 KB statement took gigabytes on a coordinator.
- **Cause:** The binder counted nodes, not bytes.
- **Fix:** Each folded constant, subquery array and copy of a constant in a plan is reserved, up to 256 MiB. One evaluation holds at most 64 MiB of arguments, and a program drops caches above about 32 MiB.
- **Test:** `TestLongTextsStayWithinBudget`, `TestProgramRetainsBoundedMemory`
- **Costs and alternatives:** Intermediate constants stay reserved until the statement ends. A program's arguments and caches are bounded, but not reserved.
