# A query of `information_schema.columns` took many times `--memory`

- **Found by:** a model tester of the operator's tools.
- **How it showed:** With 1,000 tables of 250 columns and `--memory 256MiB`, eight queries for the columns of one table took a coordinator to 2,467 MiB.
- **Cause:** Each use of a system relation built a map and a row for every column of every table, without a reservation and before any filter.
- **Fix:** The rows are generated in batches, which pass the query's leading filters and projection at once. What remains is reserved. The same queries reach 103 MiB, from 85 MiB before them.
- **Tests:** `TestSystemRelationReservesTheRowsThatAQueryKeeps`, `TestOnlyTheKeptGeneratedCellsAreReserved`.
- **Cost:** A query that joins or groups all rows of such a relation needs about 500 bytes for each column in the catalog, and gets `too_large` if a quarter of `--memory` is less. A condition after a join is not applied before it.
