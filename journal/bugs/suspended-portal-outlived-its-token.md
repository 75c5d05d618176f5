# A suspended portal outlived its token, and held its memory for good

- **Found by:** a model tester of clients.
- **How it showed:** A revoked session fetched 99,900 more rows. An idle one blocked other customers' large queries for as long as it stayed connected.
- **Cause:** Only a new statement checked the token, and only a blocked write had a deadline.
- **Fix:** Every statement and every fetch checks the token, and a failed check closes the session's portals. A portal that is not fetched for 10 minutes ends its session, whatever other statements that sends.
- **Test:** `TestRevokedTokenLosesItsPortals`, `TestPortalThatIsNotFetchedEndsItsSession`.
- **Cost:** One SHA-256 of the token per statement and fetch.
