# A resigned leader won every election while another coordinator was down

- **Found by:** A model tester of the core under faults.
- **How it showed:** With one of three coordinators down and the leader cut off from the workers, no write succeeded.
- **Cause:** The resigned member left Raft for 3 s, so the other had no quorum, and it campaigned first on its return.
- **Fix:** It stays in Raft and votes, but sends no pre-vote requests for 3 s. Raft's leadership transfer was rejected: it drops proposals without a new term if it fails, and its votes use the field that holds the nonce of a process.
- **Test:** `TestResignedLeaderVotesForTheOnlyOtherMember`.
- **Cost:** None.
