# A follower stores a file of a concatenation that it cannot repeat

- **Found by:** a model tester of the loader.
- **How it showed:** A file with 20 records of a loaded concatenation counted twice, without a gap: at a first start with the earlier file in an `olddir`, with that file compressed by xz, and with another log at the end of the concatenation.
- **Cause:** The proof hashes the follower's open files up to a checkpoint of the load. A first start has not opened the file in `olddir`, the follower does not decode xz, and the other log leaves no checkpoint within the small file.
- **Open:** No fix was built.
- **Test:** `TestFollowerSkipsAPartOfAConcatenationThatItCannotRepeat`, an expected failure.
