# A statement in a hung read of the catalog outlasts its timeout (open)

- **Found by:** the model that fixed [the readiness of such a coordinator](hung-read-left-a-coordinator-ready.md).
- **How it showed:** A statement with a timeout of 2 s is still running after the disk has hung for 4 s. It ends after up to 10 s.
- **Cause:** `Node.View` takes no context, and runs the read on its caller's goroutine.
- **Fix:** None. [Abandoning the view](../hung-disks.md#the-coordinators-mutex) is unsafe, because views write their callers' variables and take leases.
- **Test:** `TestStatementInAHungReadOfTheCatalogEndsAtItsTimeout` expects the failure.
- **Attempts:** There was no time to try a fix for the open case before release 0.5.0.
