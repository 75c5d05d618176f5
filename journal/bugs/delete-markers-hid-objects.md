# Delete markers hid the later objects of a SeaweedFS bucket

- **Found by:** a model tester.
- **How it showed:** With 1,100 markers before 200 objects, SeaweedFS 4.18 lists none, and says that the listing is complete.
- **Cause:** That store omits the rest of a directory after a page of its markers.
- **Fix:** If the `Server` header names it and the bucket has versioning, a full listing reads the versions. Version 1 of the plain listing also gave 0 objects, and a larger page only moves the limit. A first fix listed the versions only after the last key, but the omissions are in the middle too. Listing the versions of every store would cost a request per 1,000 old versions in each poll.
- **Test:** `TestScenarios/delete_markers`.
- **Cost:** On SeaweedFS, one request in each full listing, and with versioning one per 1,000 versions.
