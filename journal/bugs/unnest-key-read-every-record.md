# `GROUP BY unnest(...)` was refused on a large table

- **Found by:** A model tester of SQL, the PostgreSQL port and the console.
- **Symptom:** A count per tag failed above 100,000 records.
- **Cause:** The coordinator expanded single records.
- **Fix:** Workers group by the array, and the coordinator expands and merges those groups.
- **Test:** `TestGroupsOfArrayElementsNeedNoSingleRecords`
- **Costs:** The limit of a result still applies to the expanded groups, and to the records under an aggregate that cannot be merged.
