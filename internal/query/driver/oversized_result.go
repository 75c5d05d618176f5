package driver

import (
	"context"
	"errors"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/postprocess"
)

// resultSizeError is a refusal after which no other strategy is tried, because the query's result itself exceeds the memory.
// A fallback would repeat the exchange up to a thousand times, and then fail in reserveResult.
type resultSizeError struct{ error }

func (e resultSizeError) Unwrap() error { return e.error }

func isResultSizeError(err error) bool {
	_, isFound := errors.AsType[resultSizeError](err)
	return isFound
}

// resultMeter adds up the EstimateResultBytes of a result whose rows are not kept.
type resultMeter struct {
	// projections turn a row into one of the result.
	projections []plan.Step
	// refusal is the error after which the rows were dropped.
	refusal   error
	byteCount int64
}

// maybeNewResultMeter returns nil unless refusal is for a lack of memory, and each row that split.Final receives becomes one row of the result.
func maybeNewResultMeter(split plan.Split, refusal error) *resultMeter {
	projections := slices.DeleteFunc(slices.Clone(split.Final), func(step plan.Step) bool { return step.Sort != nil })
	if errcode.Get(refusal) != errcode.TooLarge || split.Limit != nil || split.RankLimit > 0 ||
		slices.ContainsFunc(projections, func(step plan.Step) bool { return step.Project == nil }) {
		return nil
	}
	return &resultMeter{projections: projections, refusal: refusal}
}

// addRows returns a resultSizeError once the result exceeds the memory, and the plain refusal if rows cannot be measured.
func (m *resultMeter) addRows(ctx context.Context, rows [][]value.Value) error {
	const chunkRows = 256
	scratch := memory.GetReservation(ctx).NewSibling("the query's result")
	for chunk := range slices.Chunk(rows, chunkRows) {
		projected, err := postprocess.ApplySteps(memory.WithReservation(ctx, scratch), m.projections, chunk)
		scratch.Release()
		if err != nil {
			return m.refusal
		}
		m.byteCount += EstimateResultBytes(projected)
		if m.byteCount > scratch.GetMaxBytes() {
			return resultSizeError{m.refusal}
		}
	}
	return nil
}
