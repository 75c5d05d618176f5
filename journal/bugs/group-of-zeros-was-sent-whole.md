# A ranking within groups sent every key of a group whose keys tie

- **Found by:** a model tester of costs.
- **How it showed:** The top 3 URLs by bytes of each status took 18 CPU s on 1.2 x 10^8 records, because every response of status 304 has 0 bytes. Two queries with the same rows took 0.01 s.
- **Cause:** No bound prunes tied keys. The search for all groups read all tiers twice, and left the group to the keyed exchange. Only the search for one group resolves ties in key order.
- **Fix:** The round that lists the groups also computes their sums. The largest groups without a positive sum, and the largest that the search leaves unresolved, get a search of package `topk` each (`driver/single_groups.go`). [The design](../cost-check.md#a-search-of-its-own-for-a-group-of-ties) has the options.
- **Test:** `TestGroupOfZerosDoesNotMultiplyTheCostOfARanking`, `TestSearchesOfSingleGroupsEqualTheReference`, and a point in the check of plans.
- **Cost:** One more sum in the first round of a ranking by a sum within groups, and the rounds of up to 32 further searches.
