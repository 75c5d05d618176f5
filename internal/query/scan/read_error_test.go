package scan_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/aggregatescan"
	"github.com/shardstat/shardstat/internal/query/scan/rankscan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/query/scan/topkscan"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

var errInjected = errors.New("injected read error")

// failingReader fails its remainingReads-th read, and no other.
type failingReader struct {
	io.ReaderAt
	remainingReads atomic.Int64
}

func (r *failingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if r.remainingReads.Add(-1) == 0 {
		return 0, errInjected
	}
	return r.ReaderAt.ReadAt(buffer, offset)
}

// retryOnReadError repeats a call that has failed, as the next round of a query would on the same operator.
func retryOnReadError[T any](t *testing.T, failureCount *int, call func() (T, error)) T {
	attempt := func() (_ T, err error) {
		defer segment.RecoverReadError(&err)
		return call()
	}
	result, err := attempt()
	if err != nil {
		require.ErrorIs(t, err, errInjected)
		*failureCount++
		result, err = attempt()
		require.NoError(t, err)
	}
	return result
}

func runAllOperators(t *testing.T, input scan.Input) (results []any, failureCount int) {
	url, size := plan.Column{ID: 3, Type: value.Text}, plan.Column{ID: 4, Type: value.Bigint}
	totals := retryOnReadError(t, &failureCount, func() (*topkscan.Totals, error) { return topkscan.NewTotals(t.Context(), input, url, size) })
	defer totals.Close()
	values := retryOnReadError(t, &failureCount, func() (*rankscan.Values, error) { return rankscan.NewValues(t.Context(), input, size) })
	defer values.Close()
	for _, call := range []func() (any, error){
		func() (any, error) {
			return scantest.ListKeys(totals, scantest.ListLeaderRanges(totals, 20)), nil
		},
		func() (any, error) { return scantest.ListKeys(totals, scantest.AllHashes), nil },
		func() (any, error) { return scantest.ListFirstKeys(totals, topk.Page{Size: 5}), nil },
		func() (any, error) {
			return values.CountAround([]value.Key{value.NewIntKey(100), value.NewIntKey(900)}), nil
		},
		func() (any, error) {
			table, err := aggregatescan.Aggregate(t.Context(), input, nil, []plan.Aggregate{{Function: plan.Sum, Column: size}, {Function: plan.Max, Column: url}})
			if err != nil {
				return nil, err
			}
			return table.Encode(), nil
		},
		func() (any, error) { return values.SampleAll(10, 1), nil },
		func() (any, error) {
			table, err := aggregatescan.Aggregate(t.Context(), input, nil, []plan.Aggregate{{Function: plan.Sum, Column: size}, {Function: plan.Count}})
			if err != nil {
				return nil, err
			}
			return table.Encode(), nil
		},
	} {
		results = append(results, retryOnReadError(t, &failureCount, call))
	}
	return results, failureCount
}

func TestEveryFailedReadIsReportedAndLeavesNoPartialState(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	failEachRead(t, segmenttest.GenerateBatches(random, 3000), plan.Predicate{Operator: plan.Like, Column: scantest.CustomerColumn, Pattern: "%1%"})
	requests := scantest.GenerateAccessLog(random, 0, 4000, 0, 0)
	failEachRead(t, requests, plan.Predicate{Operator: plan.Like, Column: scantest.URLColumn, Pattern: "%/js/%1%"})
	failEachRead(t, requests, plan.Predicate{Operator: plan.And, Children: []plan.Predicate{
		scantest.NewRangePredicate(scantest.TimeColumn, value.NewIntKey(-1e9), ""), scantest.NewRangePredicate(scantest.StatusColumn, value.NewIntKey(300), ""),
	}})
}

func failEachRead(t *testing.T, batches []*batch.Batch, filter plan.Predicate) {
	data := segmenttest.Encode(t, func(output *pagefile.Writer) error {
		return segment.Build(t.Context(), output, batches, segment.Options{})
	})
	var expected []any
	for failingRead := int64(0); ; failingRead++ {
		source := &failingReader{ReaderAt: bytes.NewReader(data)}
		input := scan.Input{Filter: &filter, Parallelism: int(failingRead % 3)}
		for startBatch := range 2 {
			file, err := pagefile.Open(pagefile.Config{Source: source, Size: int64(len(data))}, nil)
			require.NoError(t, err)
			opened, err := segment.Open(file, nil)
			require.NoError(t, err)
			input.Slices = append(input.Slices, segment.Slice{Segment: opened, StartBatch: 2 * startBatch, EndBatch: len(batches)})
		}
		source.remainingReads.Store(failingRead)
		results, failureCount := runAllOperators(t, input)
		if failingRead == 0 {
			expected = results
			continue
		}
		require.Equal(t, expected, results, "read %d", failingRead)
		if source.remainingReads.Load() > 0 {
			require.Greater(t, failingRead, int64(10))
			return
		}
		require.Equal(t, 1, failureCount, "read %d", failingRead)
	}
}
