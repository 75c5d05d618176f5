package driver

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// generateLostBatches returns batches in which the column id has the type and the values of the column sourceID.
func generateLostBatches(random *rand.Rand, id, sourceID schema.ColumnID) (lost []*batch.Batch) {
	for len(lost) == 0 {
		for _, generated := range segmenttest.GenerateBatches(random, 1+random.IntN(6000)) {
			if target, source := generated.FindVector(id), generated.FindVector(sourceID); target != nil && source != nil {
				*target = *source
				target.Column, lost = id, append(lost, generated)
			}
		}
	}
	return lost
}

func TestColumnWithTheIDOfALostColumnIsNullInOlderRecords(t *testing.T) {
	const columnCount = 7
	for seed := range uint64(3 * columnCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := queryGenerator{rand.New(rand.NewPCG(seed, 0))}
			added := segmenttest.Columns[seed%columnCount]
			otherTypes := slices.DeleteFunc(slices.Clone(segmenttest.Columns), func(column schema.Column) bool { return column.Type == added.Type })
			older := segmenttest.GenerateBatches(g.Rand, 1+g.IntN(3000))
			for _, each := range older {
				each.Vectors = slices.DeleteFunc(each.Vectors, func(vector batch.Vector) bool { return vector.Column == added.ID })
			}
			cluster := newTestCluster(t, g.Rand, drawConfig(g.Rand), [][]*batch.Batch{older, segmenttest.GenerateBatches(g.Rand, 500)}, schema.KeyOrder)
			sourceID := otherTypes[g.IntN(len(otherTypes))].ID
			if seed >= 2*columnCount {
				sourceID = added.ID // The lost column has the type of the added one.
			}
			lost := generateLostBatches(g.Rand, added.ID, sourceID)
			mixed := segmenttest.Build(t, slices.Concat(older, lost), segmenttest.DrawOptions(g.Rand))
			cluster.services[0].config.Store.(extentStore)[1] = []segment.Slice{{Segment: mixed, EndBatch: len(older)}}

			literal := map[value.Type]string{value.Timestamp: "'1970-01-01 00:00:00.1'", value.Text: "'c1'", value.Bigint: "5", value.Double: "0"}[added.Type]
			var texts []string
			for _, format := range []string{
				"SELECT count(*) FROM t WHERE %[1]s > %[2]s OR size = 3", "SELECT min(%[1]s), mode(%[1]s), count(*) FILTER (WHERE %[1]s < %[2]s) FROM t",
				"SELECT %[1]s, count(*) FROM t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3", "SELECT %[1]s, size FROM t ORDER BY 1 DESC, 2 LIMIT 5",
				"SELECT max(size) FILTER (WHERE %[1]s > %[2]s), count(DISTINCT %[1]s::text || url) FROM t",
			} {
				texts = append(texts, fmt.Sprintf(format, added.Name, literal))
			}
			for range 10 {
				texts = append(texts, g.drawQuery())
			}
			for _, text := range texts {
				query := bindQuery(t, text)
				expected, expectedErr := plantest.Evaluate(query, cluster.records)
				reply, err := cluster.runQuery(t, query, "")
				require.Equal(t, expectedErr == nil, err == nil, "%s: %v", text, err)
				require.True(t, err != nil || slices.EqualFunc(expected, reply.Rows, slices.Equal[[]value.Value]), text)
			}
		})
	}
}
