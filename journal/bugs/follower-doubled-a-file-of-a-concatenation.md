# A follower stored a file of a loaded concatenation again

- **Found by:** a model tester of the loader.
- **How it showed:** After `cat access.log.1 access.log | ingest -`, a follower left 11,200 of 11,100 records, without a gap.
- **Cause:** Only the load's sample was compared with a new followed file, and it misses a small part.
- **Fix:** If the load of an earlier file of the log has another length than that file, the follower hashes its files in order. It skips the new file and lists a gap if a checkpoint of that load matches after the new file's banner. End tags alone do not decide, because [two sites can share health checks](health-checks-stopped-a-follower.md).
- **Test:** `TestFollowerSkipsTheFilesOfALoadedConcatenation`, `TestFollowerStoresTheFileWhoseBannerEndsALoadedConcatenation`.
- **Cost:** A new file lists the loads of the four files before it, and of any earlier one whose load had another length. The proof reads the concatenated files once for each skipped file and start. Later lines of a skipped file need a manual load.
- **Limit:** The proof needs all earlier files of the concatenation, unchanged and oldest first, unless [the gap is already listed](restart-removed-the-gap-of-a-concatenated-file.md). Otherwise [the tags of part ends](follower-cannot-repeat-some-concatenations.md) apply (`TestFollowerSkipsAPartOfAConcatenationWhoseFirstFileIsGone`).
