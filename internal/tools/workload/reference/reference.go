// Package reference checks the answers of workload queries. It shares no code with the engine:
// it regenerates the records, tests each against the filter, and counts.
//
// It checks a claimed answer instead of computing one, so that any number of machines can each
// process a share of the records:
//
//  1. A counting pass returns, for each claimed row, its exact count, sums and maxima, and the numbers of
//     values below and equal to each claimed percentile. Where the answer claims that some keys lead,
//     it also returns the totals of all keys per hash bucket.
//  2. A bucket whose unclaimed keys together reach the last leader's total is a suspect. A listing pass
//     sends each key of a suspect to one machine, which compares its exact total with that leader's.
package reference

import (
	"context"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

// Null stands for SQL NULL in an Answer. No generated key has this text.
const Null = "NULL"

// maxPassCounterCount bounds the counters of one counting pass. That is about 7,000 answers of the production mix.
const maxPassCounterCount = 1 << 27

// Answer is the rows of a result, with each value as clients receive it.
type Answer [][]string

// Task is a claimed answer to a query on a snapshot.
type Task struct {
	Query workload.Query
	// RowCounts is the snapshot: rows [0, RowCounts[shard]) of each shard, without the dataset's retracted ones.
	RowCounts []int
	Answer    Answer
}

// Counter runs a pass over all shards of a dataset.
type Counter func(ctx context.Context, pass *Pass) (*PassResult, error)

// CheckAnswers returns, for each task, nil if its answer is right, and otherwise the first difference found.
func CheckAnswers(ctx context.Context, dataset *workload.Dataset, tasks []Task, count Counter) (differences []error, _ error) {
	verifications := make([]*verification, len(tasks))
	runParallel(len(tasks), func(index int) { verifications[index] = newVerification(dataset, tasks[index]) })
	if err := runCountingPasses(ctx, verifications, count); err != nil {
		return nil, err
	}
	if err := runListingPasses(ctx, verifications, count); err != nil {
		return nil, err
	}
	for _, v := range verifications {
		differences = append(differences, v.difference)
	}
	return differences, nil
}

func runCountingPasses(ctx context.Context, verifications []*verification, count Counter) error {
	for len(verifications) > 0 {
		var pass Pass
		var members []*verification
		for counterCount := 0; len(verifications) > 0 && counterCount < maxPassCounterCount; verifications = verifications[1:] {
			if v := verifications[0]; v.difference == nil {
				members, pass.Requests = append(members, v), append(pass.Requests, &v.request)
				counterCount += v.request.countCounters()
			}
		}
		if len(members) == 0 {
			break
		}
		result, err := count(ctx, &pass)
		if err != nil {
			return err
		}
		runParallel(len(members), func(index int) { members[index].difference = members[index].applyTally(result.Tallies[index]) })
	}
	return nil
}

// runListingPasses keeps a refuted request in the later passes, because a key's slice depends on the index of its request.
func runListingPasses(ctx context.Context, verifications []*verification, count Counter) error {
	var requests []*Request
	var members []*verification
	for _, v := range verifications {
		if v.difference == nil && len(v.request.Searches) > 0 {
			members, requests = append(members, v), append(requests, &v.request)
		}
	}
	for firstSlice := 0; firstSlice < sliceCount && len(members) > 0; {
		result, err := count(ctx, &Pass{Requests: requests, ListsKeys: true, FirstSlice: firstSlice})
		if err != nil {
			return err
		}
		for index, rival := range result.Rivals {
			members[index].difference = members[index].describeRival(rival)
		}
		firstSlice = result.EndSlice
	}
	return nil
}
