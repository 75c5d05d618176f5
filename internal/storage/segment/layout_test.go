package segment_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

func TestLayoutOfTheBatchesIsFollowedAndInherited(t *testing.T) {
	batches := segmenttest.GenerateBatches(rand.New(rand.NewPCG(3, 0)), 5000)
	for order, expectedMinKeyCount := range map[schema.RowOrder]int{schema.KeyOrder: 1, schema.HybridOrder: 4, schema.TimeOrder: 0} {
		var inputs []segment.Slice
		for _, source := range batches {
			source.Layout = schema.Layout{Order: order, KeyColumn: 4, ClusterColumn: 6}
			decoded, err := batch.Decode(batch.Encode(source))
			require.NoError(t, err)
			inputs = append(inputs, segmenttest.Build(t, []*batch.Batch{decoded}, segment.Options{}).SliceAll())
		}
		built := segmenttest.Merge(t, inputs, segment.Options{})
		require.Equal(t, []schema.ColumnID{1, 4, 6}, []schema.ColumnID{built.GetTimeColumn(), built.GetKeyColumn(), built.GetClusterColumn()})
		if runs := built.OpenRuns(); expectedMinKeyCount == 0 {
			require.Nil(t, runs)
		} else {
			require.Equal(t, expectedMinKeyCount, runs.MinKeyCount)
		}
		checkRuns(t, built)
	}
}

func TestLayoutOfRequestLogsNeedsNoDeclaration(t *testing.T) {
	// In the narrow datasets, an object is requested by any customer.
	for preset, hasRuns := range map[string]bool{"wide": true, "cdn": true, "analyst": false, "zipf": false} {
		batches := generateShard(t, preset, productionDayRows, 80_000)
		for _, built := range []*segment.Segment{
			segmenttest.Build(t, batches, segment.Options{}), segmenttest.Merge(t, buildInputs(t, batches, 4), segment.Options{}),
		} {
			expected := []schema.ColumnID{workload.TimeColumn, workload.KeyColumn, workload.CustomerColumn}
			require.Equal(t, expected, []schema.ColumnID{built.GetTimeColumn(), built.GetKeyColumn(), built.GetClusterColumn()}, preset)
			require.Equal(t, hasRuns, built.OpenRuns() != nil, preset)
		}
	}
}

// The URL determines the size and the referrer, and both have more entropy than the host.
func TestWebServerLogIsClusteredByItsHost(t *testing.T) {
	table := &schema.Table{}
	for index, valueType := range []value.Type{value.Text, value.Timestamp, value.Text, value.Bigint, value.Text, value.Text, value.Text} {
		table.Columns = append(table.Columns, schema.Column{ID: schema.ColumnID(index + 1), Type: valueType})
	}
	random, source := rand.New(rand.NewPCG(1, 0)), batch.New(table)
	drawRank := func(count float64) uint64 { return uint64(math.Pow(count, random.Float64())) }
	for ; source.RowCount < 100_000; source.RowCount++ {
		object := drawRank(5000)
		source.Vectors[0].AppendText(fmt.Appendf(nil, "10.0.%d.%d", random.IntN(40), random.IntN(256)))
		source.Vectors[1].AppendNumber(int64(source.RowCount))
		source.Vectors[2].AppendText(fmt.Appendf(nil, "/products/pictures/of/item-%d.jpg", object))
		source.Vectors[3].AppendNumber(int64(math.Exp(9 + 2*rand.New(rand.NewPCG(object, 0)).NormFloat64())))
		source.Vectors[4].AppendText(fmt.Appendf(nil, "https://www.example.com/catalog/category/page-%d.html", object/8))
		source.Vectors[5].AppendText(fmt.Appendf(nil, "%s%d", strings.Repeat("Mozilla/5.0 ", 9), drawRank(800)))
		source.Vectors[6].AppendText(fmt.Appendf(nil, "shop%d.example.com", object%20))
	}
	built := segmenttest.Build(t, []*batch.Batch{source}, segment.Options{})
	require.Equal(t, []schema.ColumnID{2, 3, 7}, []schema.ColumnID{built.GetTimeColumn(), built.GetKeyColumn(), built.GetClusterColumn()})
	require.NotNil(t, built.OpenRuns())
}
