# A canceled fetch dropped rows of a portal that later ended as complete

- **Found by:** a model tester of clients.
- **How it showed:** After a cancel and `ROLLBACK TO`, the next fetch completed with 49,000 of 100,000 rows in all.
- **Cause:** The rows left the portal before they were sent, and nothing recorded the failure.
- **Fix:** The portal frees its rows and refuses further fetches with 55000, as PostgreSQL's does.
- **Test:** `TestPortalRefusesFetchesAfterACanceledOne`.
- **Cost:** None.
