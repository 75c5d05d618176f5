// Package summaryscan answers a round from the day summaries of a task's extents, as far as they are exact for
// its filter. It leaves everything else to the operators of package scan, which it reaches through callbacks, so
// a segment is opened only if a summary cannot decide.
//
// Nothing here outlives a round. A round is a pure function of the records, so each one may use other summaries, or none.
package summaryscan

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/summary"
)

// ErrUnused means that the round must run on segments alone: no summary helps, or one could not be read.
var ErrUnused = errors.New("summaries do not answer the round")

// maxParallelReads is the queue depth at which the summaries of a task are read.
const maxParallelReads = 16

// Task is the records of one round on one worker.
type Task struct {
	Ranges []snapshot.BatchRange
	// Summaries has, for each range, a summary of exactly its records, or nil.
	Summaries []*summary.Summary
	// Filter selects the matching records; nil matches all.
	Filter *plan.Predicate
}

// SourceOpener returns a source for the records in the segments of ranges that match filter, and the number of records before the
// filter. The source is valid for the current round. filter is Task.Filter, or a predicate that selects a subset of its records.
type SourceOpener[S any] func(ranges []snapshot.BatchRange, filter *plan.Predicate) (S, uint64, error)

// division is a task's ranges, divided into those that parts of type P answer and the rest.
type division[P any] struct {
	parts []*P
	rest  []snapshot.BatchRange
	// recordCount is the number of records outside rest, before the filter.
	recordCount uint64
}

// divideTask calls newPart for each summary of which the filter may select a record.
// A nil part leaves the range to the segments. The calls run concurrently, to overlap their reads.
func divideTask[P any](ctx context.Context, task Task, newPart func(*selection) (*P, error)) (result division[P], err error) {
	parts, isAnswered := make([]*P, len(task.Ranges)), make([]bool, len(task.Ranges))
	// A range without a summary, such as that of live ingest, reads nothing and needs no goroutine.
	var summarizedIndexes []int
	for index, source := range task.Summaries {
		if source != nil {
			summarizedIndexes = append(summarizedIndexes, index)
		}
	}
	err = readConcurrently(ctx, len(summarizedIndexes), func(position int) error {
		index := summarizedIndexes[position]
		selected, err := newSelection(task.Ranges[index], task.Summaries[index], task.Filter)
		if selected == nil {
			return err
		}
		if isAnswered[index] = selected.isEmpty(); !isAnswered[index] {
			parts[index], err = newPart(selected)
			isAnswered[index] = parts[index] != nil
		}
		return err
	})
	for index, batches := range task.Ranges {
		if !isAnswered[index] {
			result.rest = append(result.rest, batches)
			continue
		}
		if result.recordCount += task.Summaries[index].RecordCount; parts[index] != nil {
			result.parts = append(result.parts, parts[index])
		}
	}
	if err == nil && len(result.rest) == len(task.Ranges) {
		err = ErrUnused
	}
	return result, err
}

// readConcurrently calls read, which mostly waits for a few pages of a summary, with each index in [0, count).
func readConcurrently(ctx context.Context, count int, read func(index int) error) (err error) {
	switch count {
	case 0:
		return nil
	case 1:
		return wrapReadError(read(0))
	}
	cpu.Block(ctx, func() {
		var group errgroup.Group
		group.SetLimit(maxParallelReads)
		for index := range count {
			group.Go(panics.WrapTask(func() error { return read(index) }))
		}
		err = group.Wait()
	})
	return wrapReadError(err)
}

func wrapReadError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrUnused, err)
}
