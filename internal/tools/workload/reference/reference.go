// Package reference checks the answers of workload queries. It shares no code with the engine:
// it regenerates the records, tests each against the filter, and counts.
//
// It checks a claimed answer instead of computing one, so that any number of machines can each
// count their own shards and return little:
//
//  1. For each claimed row, they return its exact count, sums and maxima, and the numbers of values
//     below and equal to each claimed percentile.
//  2. Where the answer claims that some keys lead, they return the totals of all other keys per
//     hash bucket. A bucket that reaches the last leader's total is split in a further pass, and in
//     the end its keys are listed.
package reference

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

// Null stands for SQL NULL in an Answer. No generated key has this text.
const Null = "NULL"

// passBudget bounds the counters and listed keys of one pass over the records.
const passBudget = 1 << 27

// Answer is the rows of a result, with each value as clients receive it.
type Answer [][]string

// Task is a claimed answer to a query on a snapshot.
type Task struct {
	Query workload.Query
	// RowCounts is the snapshot: rows [0, RowCounts[shard]) of each shard.
	RowCounts []int
	Answer    Answer
}

// Counter returns the tally of each request over all shards of a dataset.
type Counter func(ctx context.Context, requests []*Request) ([]*Tally, error)

// CheckAnswers returns, for each task, nil if its answer is right, and otherwise the first difference found.
func CheckAnswers(ctx context.Context, dataset *workload.Dataset, tasks []Task, count Counter) (differences []error, _ error) {
	differences = make([]error, len(tasks))
	var pending []*verification
	for index, task := range tasks {
		var claimed *verification
		if claimed, differences[index] = newVerification(dataset, task); differences[index] == nil {
			claimed.taskIndex, pending = index, append(pending, claimed)
		}
	}
	for len(pending) > 0 {
		var requests []*Request
		for cost := 0; len(requests) < len(pending) && cost < passBudget; {
			next := pending[len(requests)]
			requests, cost = append(requests, &next.request), cost+next.estimateCost()
		}
		tallies, err := count(ctx, requests)
		if err != nil {
			return nil, err
		}
		runParallel(len(tallies), func(index int) {
			current := pending[index]
			if differences[current.taskIndex] = current.applyTally(tallies[index]); differences[current.taskIndex] != nil || current.isProven() {
				pending[index] = nil
			}
		})
		pending = slices.DeleteFunc(pending, func(v *verification) bool { return v == nil })
	}
	return differences, nil
}
