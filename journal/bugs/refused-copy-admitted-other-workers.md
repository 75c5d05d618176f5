# A copy that had refused one worker admitted the others

- **Found by:** a model tester, on real processes.
- **How it showed:** An outdated copy of the coordinators refused the only worker that knew of a later commit, and acknowledged 20 batches through the others. The advised move of the current directories lost them. In another run, the admitted workers truncated ten batches that the copy lacked.
- **Cause:** Only `set-addresses` read the refusals.
- **Fix:** While a [refusal](../term-ids.md#what-a-refusal-stops) lasts, the leader defers other registrations and all commits of batches. Workers that have registered before it are not protected, queries are still answered, and a new leader does not know of it.
- **Test:** `TestCopyThatHasRefusedAWorkerAdmitsNoOtherUntilTheLossIsAccepted`, `TestCopyThatHasRefusedAWorkerCommitsNoBatchOfAnother`, `TestWorkerOfAColdCopyWithAWrongJoinDoesNotStopTheOriginal`; expected to fail: `TestCopyThatHasRefusedAWorkerAdmitsNoOtherAfterItsRestart`.
- **Cost:** One mutex operation for each commit and heartbeat. A stray process with the name and the address of a stopped worker stops writes until that worker returns or is removed, or the leader restarts.
