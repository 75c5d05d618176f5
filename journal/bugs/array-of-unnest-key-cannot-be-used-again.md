# The array of an unnest key cannot be used again

- **Found by:** A model tester of the SQL corrections.
- **Symptom:** `GROUP BY unnest(f(url)), url` is refused if the select list or `HAVING` also has `f(url)`. 0.2.0 answers, correctly if no array repeats an element.
- **Cause:** `groupByArrays` replaces the array everywhere by an inner key that the outer grouping lacks.
- **Fix:** The expansion no longer rewrites the select list. `addExpandedGrouping` replaces only whole keys and aggregates, as any grouping does.
- **Test:** `TestArrayOfAnUnnestKeyCanBeUsedAgain`, `TestSameAnswersOnUnnestKeys`
- **Costs:** None.
