# A duplicate request made a coordinator copy a later state than it recorded

- **Found by:** A model, with `TestRandomFaultsKeepEveryAcknowledgedCommandOnce -schedules 1000`, while changing the copy. It was seen only on the simulated network, which duplicates requests.
- **How it showed:** A member applied some commands twice, and diverged.
- **Cause:** A duplicate `openTransferRequest` replaced the transfer's checkpoint with a newer one, which the requester stored under the position of the first offer. Earlier code failed by accident on the entries after it, unless the offer had none.
- **Fix:** A duplicate gets the first offer. Each chunk of the state names its index and the requester checks it, which also covers a source that has restarted.
- **Test:** `TestDuplicateRequestDoesNotChangeTheCopiedState`.
- **Cost:** A few bytes per chunk. A member cannot copy the state of an earlier build, whose chunks lack the index.
