package driver

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/dayfile/daybuild"
	"github.com/shardstat/shardstat/internal/storage/dayfile/dayfiletest"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// objectRecords is count records of one object in one day. Late ones have a time two days before it.
type objectRecords struct {
	object, size int64
	count        int
	isLate       bool
}

// leaderDayRows gives a day file with one customer ten leaders by count, and ten by sum.
const leaderDayRows = 640

// newLeaderCluster returns one worker with a day file for each element of days, from the third day of 1970 on. The key is object, and
// all records have one customer. Objects that occur once, with the size 1, fill each day up to leaderDayRows.
func newLeaderCluster(t *testing.T, days [][]objectRecords) *dayCluster {
	random, c, options := rand.New(rand.NewPCG(1, 7)), &dayCluster{store: dayStore{}}, dayfiletest.GetSmallOptions()
	options.Roles = map[schema.ColumnID]dayfile.Role{1: dayfile.TimeRole, 2: dayfile.KeyRole, 4: dayfile.MeasureRole, 5: dayfile.ClusterRole}
	var extents []*snapshot.Extent
	for day, listed := range days {
		var records []objectRecords
		for _, each := range listed {
			for range each.count {
				records = append(records, each)
			}
		}
		for len(records) < leaderDayRows {
			records = append(records, objectRecords{object: -int64(1 + day*leaderDayRows + len(records)), size: 1})
		}
		random.Shuffle(len(records), func(a, b int) { records[a], records[b] = records[b], records[a] })
		rows := batch.New(&schema.Table{Columns: segmenttest.Columns})
		for index, each := range records {
			time := int64(day+2)*calendar.Day + int64(index)*calendar.Minute
			if each.isLate {
				time -= 2 * calendar.Day
			}
			for column, number := range []int64{0: time, 1: each.object, 3: each.size, 5: 0, 6: value.EncodeDouble(0)} {
				if vector := &rows.Vectors[column]; vector.Type == value.Text {
					vector.AppendText([]byte("c"))
				} else {
					vector.AppendNumber(number)
				}
			}
			rows.RowCount++
		}
		batches := []*batch.Batch{rows}
		stored := &sealedExtent{segments: dayfiletest.BuildSegments(t, random, batches), storage: new(dayfiletest.Storage)}
		require.NoError(t, daybuild.Build(t.Context(), stored.storage, dayfiletest.NewInput(stored.segments, nil), options))
		extent := &snapshot.Extent{ID: snapshot.ExtentID(day + 1), Replicas: []snapshot.WorkerID{0}, BatchCount: 1, RecordCount: leaderDayRows, MaxTime: math.MaxInt32 * calendar.Second}
		stored.file, c.store[extent.ID] = dayfiletest.Open(t, stored.storage), stored
		extents = append(extents, extent)
		for _, row := range segmenttest.ListRows(batches) {
			c.records = append(c.records, row)
		}
	}
	c.startWorkers(t, random, Config{Store: c.store, DayFiles: c.store, DayObserver: c}, 1, extents)
	return c
}

// listBursts returns ten objects that only the given day has. The first of all days has 40 records, and every other one 12.
func listBursts(day int) (bursts []objectRecords) {
	for index := range 10 {
		bursts = append(bursts, objectRecords{object: int64(1000 + 10*day + index), size: 10, count: 12})
	}
	if day == 0 {
		bursts[0].count = 40
	}
	return bursts
}

func TestLeadersAtTheLimitsOfTheBoundsOfDayFiles(t *testing.T) {
	const leader, leaderProjection = 7, "counts of cluster leaders"
	twin := keyhash.Unmix(keyhash.Mix(leader) ^ 1)
	formatRanking := func(total, filter, k string) string {
		return "SELECT * FROM (SELECT customer, object, " + total + ", row_number() OVER (PARTITION BY customer ORDER BY " + total + " DESC NULLS LAST, object) AS n FROM t" +
			filter + " GROUP BY 1, 2) s WHERE n <= " + k
	}
	// repeatDaily gives leader the same records on six days, on none of which it leads.
	repeatDaily := func(count int) (days [][]objectRecords) {
		for day := range 6 {
			days = append(days, append(listBursts(day), objectRecords{object: leader, size: 10, count: count}))
		}
		return days
	}
	addLate := func(size int64) [][]objectRecords {
		return [][]objectRecords{append(listBursts(0), objectRecords{object: leader, size: 20, count: 30}, objectRecords{object: leader, size: size, count: 2, isLate: true},
			objectRecords{object: 1001, size: 1000, count: 2, isLate: true})}
	}
	const window = " WHERE ts >= '1970-01-02'"
	for name, test := range map[string]struct {
		days [][]objectRecords
		text string
		// projection is one that the query reads, and absentProjection one that it does not.
		projection, absentProjection string
	}{
		"the other keys are far below the leader": {repeatDaily(2), formatRanking("count(*)", "", "1"), leaderProjection, "leading key totals by cluster"},
		"a key that leads no day wins by count":   {repeatDaily(7), formatRanking("count(*)", "", "1"), leaderProjection, ""},
		"a key that leads no day wins by sum":     {repeatDaily(7), formatRanking("sum(size)", "", "1"), "totals of cluster leaders", ""},
		"a key that leads no day is second":       {repeatDaily(6), formatRanking("count(*)", "", "2"), leaderProjection, ""},
		"a light key has the hash of a leader": {
			[][]objectRecords{
				append(listBursts(1), objectRecords{object: leader, count: 50}, objectRecords{object: twin, count: 2}),
				append(listBursts(2), objectRecords{object: leader, count: 2}, objectRecords{object: twin, count: 60}),
			},
			formatRanking("count(*)", "", "2"), leaderProjection, "",
		},
		"late records outside the window are positive": {addLate(5), formatRanking("sum(size)", window, "1"), "totals of cluster leaders", ""},
		"late records outside the window are negative": {addLate(-1000), formatRanking("sum(size)", window, "2"), "outlying rows", "totals of cluster leaders"},
	} {
		t.Run(name, func(t *testing.T) {
			usage := newLeaderCluster(t, test.days).assertQuery(t, test.text, "")
			assert.Empty(t, usage.failures)
			assert.NotContains(t, usage.projectionNames, test.absentProjection)
			if test.projection != "" {
				assert.Contains(t, usage.projectionNames, test.projection)
			}
		})
	}
}

// The mode is light on each day, and its records are in one bucket of the value cells, or in three. It wins only if they are added up.
func TestLeadersFromUntieredCellsAddUpTheBucketsOfAKey(t *testing.T) {
	for _, sizes := range [][]int64{{2, 2, 2}, {2, 3, 4}} {
		days := make([][]objectRecords, 6)
		for day := range days {
			days[day] = listBursts(day)
			for index, size := range sizes { // The second object separates the cells of the first.
				days[day] = append(days[day], objectRecords{object: 7, size: size, count: 1}, objectRecords{object: int64(100 + 10*day + index), size: size, count: 1})
			}
		}
		days[0] = append(days[0], objectRecords{object: 5, size: 2, count: 16})
		usage := newLeaderCluster(t, days).assertQuery(t, "SELECT customer, mode() WITHIN GROUP (ORDER BY object) FROM t WHERE size BETWEEN 2 AND 9 GROUP BY 1", "")
		assert.Empty(t, usage.failures)
		assert.Contains(t, usage.projectionNames, "value cells")
	}
}
