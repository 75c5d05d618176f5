package daybuild_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/dayfile/dayfiletest"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// generateDependentBatch returns a log in which the URL determines a random subset of the other columns, as it does a content type.
func generateDependentBatch(random *rand.Rand, rowCount int) *batch.Batch {
	const ts, object, url, size, customer, extreme, latency = 0, 1, 2, 3, 4, 5, 6
	urlCount, dependentColumns := 20+random.Int64N(100), random.Uint32()
	result := batch.New(&schema.Table{Columns: segmenttest.Columns})
	result.RowCount = rowCount
	for row := range rowCount {
		key := random.Int64N(1 + random.Int64N(urlCount))
		drawNumber := func(column int, distinctCount int64) int64 {
			if dependentColumns>>column&1 == 1 {
				return key % distinctCount
			}
			return random.Int64N(distinctCount)
		}
		result.Vectors[ts].AppendNumber(int64(row) * calendar.Day / int64(rowCount))
		result.Vectors[url].AppendText(fmt.Appendf(nil, "/%d/assets/%d", key%5, key))
		result.Vectors[customer].AppendText(fmt.Appendf(nil, "customer%d", key%5))
		result.Vectors[object].AppendNumber(drawNumber(object, 8))
		result.Vectors[size].AppendNumber(drawNumber(size, 1000))
		result.Vectors[extreme].AppendNumber(drawNumber(extreme, 16))
		result.Vectors[latency].AppendNumber(drawNumber(latency, 3))
	}
	return result
}

// A dependent column makes some projections far smaller than the others, so that sorting one is cheaper than scanning a sorted one.
func TestProjectionsOfDependentColumnsEqualNaiveGrouping(t *testing.T) {
	for seed := range uint64(shorttest.ReduceCount(20)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, options := rand.New(rand.NewPCG(seed, 6)), dayfiletest.GetSmallOptions()
			options.MaxSortRecords, options.MaxFanIn = random.IntN(2), 4
			smallRoles := []dayfile.Role{dayfile.DimensionRole, dayfile.MinorDimensionRole, dayfile.MinorDimensionRole, dayfile.AttributeRole}
			options.Roles = map[schema.ColumnID]dayfile.Role{
				1: dayfile.TimeRole, 2: smallRoles[random.IntN(len(smallRoles))], 3: dayfile.KeyRole, 4: dayfile.MeasureRole,
				5: dayfile.ClusterRole, 6: dayfile.DimensionRole, 7: dayfile.MeasureRole,
			}
			batches := []*batch.Batch{generateDependentBatch(random, 4000)}
			checkFile(t, dayfiletest.Build(t, dayfiletest.BuildSegments(t, random, batches), nil, options), batches, keyhash.Hasher{})
		})
	}
}
