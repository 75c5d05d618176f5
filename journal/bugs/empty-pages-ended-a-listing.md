# Empty pages ended a listing

- **Found by:** a model tester.
- **How it showed:** A store answered with truncated pages without keys for a minute, and the loader exited with "transferred no byte".
- **Cause:** The idle timer was reset for each object. The listing of a backup had one timeout for all its pages.
- **Fix:** Each successful response of the store resets the timer of its call.
- **Test:** `TestEmptyPagesOfAListingCountAsProgress`
- **Cost:** None.
