# A follower stored a retracted file again

- **Found by:** a model tester of the loader.
- **Symptom:** The records came back with the next line of the live file, or when `delaycompress` compressed the rotated one.
- **Cause:** The catalog kept only the ID of a retracted load, and the follower remembered it only for one open file.
- **Fix:** The catalog keeps the load without its sample. A follower skips a file whose longest match is a retracted load, and lists a gap if it has later lines. Storing only those lines was rejected: their load would keep `ingest` from loading the whole file again.
- **Test:** `TestFollowerSkipsARetractedLiveFileUntilItIsLoadedAgain`, `TestFollowerSkipsTheArchiveOfARetractedFile`, `TestFollowerAgreesWithTheRotationModel`
- **Cost:** Up to about 3 KB per retracted load, and one more lookup when a follower identifies a file. The live file is not followed from its retraction until it is loaded again or rotated.
