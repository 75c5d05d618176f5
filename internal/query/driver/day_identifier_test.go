package driver

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/dayfile/dayfiletest"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// newClientCluster returns two extents of 9,000 records. The leading clients of each are light in the others, or have the hash of one that is.
func newClientCluster(t *testing.T, random *rand.Rand) *dayCluster {
	const batchCount, batchRows = 6, 1500
	c, options := &dayCluster{store: dayStore{}}, dayfiletest.GetSmallOptions()
	generator := logGenerator{Rand: random, keyCount: 1e7, nullShare: []float64{0, 0.1}[random.IntN(2)], hasNegativeSizes: random.IntN(4) == 0}
	options.Roles = map[schema.ColumnID]dayfile.Role{
		1: dayfile.TimeRole, 2: dayfile.IdentifierRole, 3: dayfile.KeyRole, 4: dayfile.MeasureRole, 5: dayfile.ClusterRole, 6: dayfile.DimensionRole,
	}
	var extents []*snapshot.Extent
	for period := range int64(2) {
		var batches []*batch.Batch
		for index := range int64(batchCount * batchRows) {
			if index%batchRows == 0 {
				batches = append(batches, batch.New(&schema.Table{Columns: segmenttest.Columns}))
			}
			row := generator.drawRow(period*extentDuration + index*extentDuration/(batchCount*batchRows))
			switch draw := random.IntN(400); {
			case draw < 2:
				row[1] = value.NewInt((320 - 20*period + random.Int64N(20)) * 1e9)
			case draw < 4:
				row[1] = value.NewInt(keyhash.Unmix(keyhash.Mix((320-20*period+random.Int64N(20))*1e9) ^ 1))
			case draw < 100:
				row[1] = value.NewInt((300 + 20*period + random.Int64N(20)) * 1e9)
			}
			appendLogRow(batches[len(batches)-1], row)
		}
		extents = append(extents, &snapshot.Extent{ID: snapshot.ExtentID(period + 1), Replicas: []snapshot.WorkerID{0}})
		c.addExtent(t, random, extents[period], batches, options)
	}
	c.startWorkers(t, random, Config{Store: c.store, DayFiles: c.store, DayObserver: c, SizeShift: []uint{4, 12, 16}[random.IntN(3)]}, 1, extents)
	return c
}

// The windows lie on both sides of the choices between tiers and segments, and between the cells and the rows of a light key. Excluded
// batches and a divided OR each rule out those rows. Most windows also have late records in the extent that follows.
func TestRankingsOfAnIdentifierInCutWindowsEqualTheReference(t *testing.T) {
	// In the first two seeds, an excluded batch has a record of a leader that is light in its extent.
	// In the others, the second extent switches to its outlying rows: during the descent, and before a lookup.
	seeds := []uint64{31, 32, 2, 7}
	for _, seed := range seeds[:shorttest.ReduceCount(len(seeds))] {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 11))
			c, g := newClientCluster(t, random), dayQueryGenerator{queryGenerator{random}}
			// Each leader of one extent has to be looked up in the other.
			for _, filter := range []string{"", " AND (size >= 0 OR customer = 'c1')", " AND (extreme = 200 OR customer = 'c1')"} {
				c.assertDayQuery(t, dayQuery{text: "SELECT object, count(*) FROM t WHERE ts >= '1970-01-01 00:30'" + filter + " GROUP BY 1 ORDER BY 2 DESC LIMIT 20"}, "")
			}
			// The segments are cheaper than the tiers for the first of these windows. A late record may lead in the second.
			for _, text := range []string{
				"SELECT object, count(*) FROM t WHERE ts >= '1970-01-01 03:40' AND ts < '1970-01-01 05:10' GROUP BY 1 ORDER BY 2 DESC LIMIT 100",
				"SELECT object, sum(size) FROM t WHERE ts >= '1970-01-01 00:00' AND ts < '1970-01-01 05:00' GROUP BY 1 ORDER BY 2 DESC LIMIT 10",
			} {
				c.assertDayQuery(t, dayQuery{text: text}, "")
			}
			for range 6 {
				start, minutes := random.IntN(6*60), []int{100, 150, 240, 400, 600}[random.IntN(5)]
				filter := fmt.Sprintf("ts >= '1970-01-01 %02d:%02d' AND ts < '1970-01-01 %02d:%02d'", start/60, start%60, (start+minutes)/60, (start+minutes)%60)
				if random.IntN(6) == 0 {
					filter = "(" + filter + " OR ts IS NULL)"
				}
				filter += g.choose("", "", " AND size >= 500", " AND url LIKE '%/img/%'", " AND (extreme = 200 OR customer = 'c1')", " AND extreme = 304")
				text := "SELECT object, " + g.choose("count(*)", "sum(size)") + " FROM t WHERE " + filter + " GROUP BY 1 ORDER BY 2 DESC LIMIT " + g.choose("1", "10", "30", "100")
				c.assertDayQuery(t, dayQuery{text: text}, "")
			}
		})
	}
}
