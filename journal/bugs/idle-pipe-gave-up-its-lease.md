# An idle pipe gave up its lease

- **Found by:** a model tester.
- **How it showed:** After a restore that had lost nothing, `loads --check` listed a running pipe until its next line. An added column made its renewal fail in the same way.
- **Cause:** The pipe took any conflict of a renewal for a retraction, and renewed only a placeholder from then on.
- **Fix:** After a conflict it reads its load, and keeps the lease if the digest is unchanged.
- **Test:** `TestIdlePipeKeepsItsLeaseAfterAConflict`
- **Cost:** One request and one identification per conflict.
