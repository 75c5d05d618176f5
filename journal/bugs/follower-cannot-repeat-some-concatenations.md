# A follower stored a file of a concatenation that it could not repeat

- **Found by:** a model tester of the loader.
- **How it showed:** A file with 20 records of a loaded concatenation counted twice, without a gap: at a first start with the earlier file in an `olddir`, with that file compressed by xz, and with another log at the end of the concatenation.
- **Cause:** The proof hashes the follower's open files up to a checkpoint of the load. A first start has not opened the file in `olddir`, the follower does not decode xz, and the other log leaves no checkpoint within the small file.
- **Fix:** A second check needs no earlier file. A manual load stores the [suffix minima](overlap-at-the-end-of-a-load.md) before up to three time jumps of a minute or more, besides those at its end. A new followed file is a gap if it has such windows with four different rows and two times, and the load's sample lacks none of its records before them. Health checks and requests that repeat within a second do not satisfy that.
- **Test:** `TestFollowerSkipsAPartOfAConcatenationThatItCannotRepeat`, `TestFollowerSkipsTheLastFileOfEachPartOfAConcatenation`, `TestFollowerStoresAFileThatOnlyResemblesAPartEnd`. On real processes, 3,000 lines of a concatenation of 1.3 million counted twice before, and are a gap now.
- **Cost:** Up to 48 more tags for a manual load with time jumps (12 in that run), and one more search for each new followed file. Another site's load gives a false gap if it ends with four different requests that this file has byte for byte, because a concatenation gives the same input.
- **Open:** Under four common records, which the health checks of two endpoints also give (`TestFollowerSkipsTwoRecordsOfAConcatenationThatItCannotRepeat`). A small file that the next files of its log follow (`TestFollowerSkipsAFileFromTheMiddleOfAConcatenationThatItCannotRepeat`): nothing in the concatenation marks its ends, so it is [any small part](sample-misses-small-overlaps.md). Both are expected failures, and need an earlier file that the follower cannot read.

The check has since been [restricted](shared-health-checks-were-taken-for-copies.md), because monitors triggered it.
