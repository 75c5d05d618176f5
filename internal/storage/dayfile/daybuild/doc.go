// Package daybuild writes the day file of a sealed extent from its segments, in bounded memory, and resumes part by part.
//
// It merges the dictionaries, translates the rows into a scratch table, and then computes each projection from the
// smallest table that it can be derived from, with an external sort.
//
// # Steps
//
//  1. Choose the roles, merge the segments' dictionaries, and write the key dictionary and the plan.
//  2. Translate the rows of the covered batches to the day's codes, into a scratch table.
//  3. Compute each projection of a family from the cheapest table that determines it, with an external sort unless that table has the right
//     order.
//  4. Decode each page again. Its cells must have the fingerprint of the input, and the counts and sums must add up to those in the
//     segments' metadata.
//  5. Copy the family's projections to its part. Last, write the manifest.
//
// A build that resumes keeps each part that names the current plan, and repeats only the merge and the translation.
//
// # Tiers, zones and hot keys
//
// A key's weight is its count, or its positive sum in units of twice the mean if that is more. The tiers are a factor of 4 apart, and tier
// 0 starts at 16,384; in an extent of at most 2^23 records, they are a factor of 2 apart. Zones have the greatest depth that gives at most
// 65,536 of them, with 32 keys on average. The texts of the heaviest 65,536 keys, and of each cluster's leaders, have a copy, so a
// top-1,000 reads 0.2 MB in place of 1,000 pages.
package daybuild
