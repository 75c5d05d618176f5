# A follower that ran through a restore left lines out

- **Found by:** a model tester of the operator's tools.
- **How it showed:** 40 of 60 lines were stored, and the half-loaded rotated file was listed as complete.
- **Cause:** Only the live file noticed that its load had gone back. The tags were read once, at the start.
- **Fix:** Every ten polls, and before it closes a load, the follower compares its open loads with the catalog's, and starts over if commits are lost. The first version exited when that check met a restore in progress; a failed check is now repeated.
- **Test:** `TestFollowerStoresRotatedFilesAgainAfterARestore`, `TestIdleFollowerOutlastsARestore`.
- **Cost:** One catalog read per follower every 10 s.
