package scantest

import (
	"bytes"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// These are the columns of BuildNumberSlice.
var (
	ParityColumn = plan.Column{ID: 1, Type: value.Bigint}
	UniqueColumn = plan.Column{ID: 2, Type: value.Bigint}
)

// BuildNumberSlice returns the numbers below rowCount in UniqueColumn, and their lowest bits in ParityColumn.
func BuildNumberSlice(t *testing.T, rowCount int) segment.Slice {
	rows := &batch.Batch{RowCount: rowCount, Vectors: []batch.Vector{{Column: ParityColumn.ID, Type: value.Bigint}, {Column: UniqueColumn.ID, Type: value.Bigint}}}
	for _, number := range rand.New(rand.NewPCG(1, 0)).Perm(rowCount) {
		rows.Vectors[0].AppendNumber(int64(number % 2))
		rows.Vectors[1].AppendNumber(int64(number))
	}
	return segmenttest.Build(t, []*batch.Batch{rows}, segment.Options{Layout: schema.Layout{Order: schema.KeyOrder, KeyColumn: UniqueColumn.ID}}).SliceAll()
}

// CountingScratchStore keeps scratch files in memory, and counts how many have been written and removed.
type CountingScratchStore struct{ WrittenCount, RemovedCount atomic.Int32 }

// WriteScratchFile implements scan.ScratchStore.
func (s *CountingScratchStore) WriteScratchFile(encode func(*pagefile.Writer) error) (*pagefile.Reader, func(), error) {
	data, err := pagefile.Encode(nil, encode)
	if err != nil {
		return nil, nil, err
	}
	s.WrittenCount.Add(1)
	file, err := pagefile.Open(pagefile.Config{Source: bytes.NewReader(data), Size: int64(len(data))}, nil)
	return file, func() { s.RemovedCount.Add(1) }, err
}

// BindQuery returns the plan of a SELECT statement on a table t that has segmenttest.Columns.
func BindQuery(t testing.TB, text string) *plan.Query {
	statement, err := sql.Parse(text)
	require.NoError(t, err, text)
	bound, err := sql.Bind(t.Context(), statement.(*sql.Select), sql.Environment{Table: &schema.Table{Name: "t", Columns: segmenttest.Columns}})
	require.NoError(t, err, text)
	return bound.Query
}
