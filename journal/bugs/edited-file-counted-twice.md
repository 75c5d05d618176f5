# An edited file was counted twice

- **Found by:** the journal and the documents.
- **How it showed:** A copy with its first and fifth line corrected was loaded in full, with exit status 0. A follower loaded any edited file again.
- **Cause:** Only the first nine records identified a file.
- **Fix:** A load stores the 10 smallest hashes of its records, and of its windows of four records, without delimiters and quotes. Two common windows, or most records, make a file similar. A follower lists such a file as a gap and goes on. A majority of the windows refused unrelated files with 10 distinct records, so files that repeat records need 8 of 10.
- **Test:** `TestCopyIsRecognizedByAllOfItsRecords`, `TestFollowerSkipsAnEditedFileUntilItIsReplaced`, `TestFilesThatShareRecordsByChanceAreAllLoaded`.
- **Cost:** One more serial pass: a log of 624 MB loads in 3.2, 3.4 and 3.3 s instead of 2.0, 2.1 and 2.3 s, alternately on 32 cores at a load average of 100. A load has 23 indexed tags instead of 3. A small overlap, or an edit of every record, is still not recognized.
