# One large group under an outer grouping was refused

- **Found by:** a model tester of queries under little memory.
- **How it showed:** A sum per object of distinct counts per object and status got 413 if one of 600,000 objects had 600,000 clients.
- **Cause:** The fallback for large groups reused the split of the previous fallback, in which the driver holds every outer group.
- **Fix:** It tries both splits again, in the same order.
- **Test:** `TestSearchesComputeALargeGroupAmongTooManySmallOnes`.
- **Cost:** Up to four exchanges instead of three before a refusal.
