# A renamed object counted twice after a final slash was added to the prefix

- **Found by:** a model tester.
- **How it showed:** The loads of `logs` and of `logs/` were not compared.
- **Cause:** The default source is the URL as it is spelled.
- **Fix:** An object is compared with the loads of both spellings. Normalizing the name was rejected: the tags of stored loads cover their source, and the former name would become a stale source.
- **Test:** `TestScenarios/final_slash`.
- **Cost:** Two more tags in an existing read of the catalog.
