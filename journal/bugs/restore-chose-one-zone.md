# A restore put both copies in one zone

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After one restart of a worker, 10 of 24 extents were in one zone.
- **Cause:** A failed copy moved to the next pair of workers, whatever the other copy's zone.
- **Fix:** It takes the worker of that pair that is in another zone.
- **Test:** `TestFailedCopyMovesToAnotherZoneThanTheOtherCopy`.
