package daytopk

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/dayfile/dayfiletest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// A session closes its rankings on a timer or in the request of another query, where nothing recovers a read failure.
func TestRankingWithAnEmptyTierIsClosedWhileOptionalMemoryIsRefused(t *testing.T) {
	budget := memory.NewBudget(64 << 20)
	cacheMemory, otherQuery := budget.NewReservation(memory.Query, "the ranking"), budget.NewReservation(memory.Query, "another query")
	reader := &tierReader{day: new(day), cacheMemory: cacheMemory, tiers: []readTier{{}, {keys: newKeyList(make([]keyTotal, 3), false)}}}
	reader.reserveKeys(3)
	require.Positive(t, cacheMemory.GetBytes())
	otherQuery.Charge(otherQuery.GetMaxBytes())
	require.False(t, cacheMemory.MaybeGrow(0))

	assert.NotPanics(t, (&Totals{totalsState: &totalsState{division: division{days: []*tierReader{reader}}}}).Close)
	assert.Zero(t, cacheMemory.GetBytes())
}

// recordCounter is the dayscan.Segments of a task that opens no row.
type recordCounter struct{ dayscan.Segments }

func (recordCounter) CountRecords(context.Context, []snapshot.BatchRange) (uint64, error) {
	return 0, nil
}

// openAccessLogDay returns the whole time slots of a day file of an access log, for a ranking of URLs by count.
func openAccessLogDay(t *testing.T, filter plan.Predicate) *day {
	batches, options := scantest.GenerateAccessLog(rand.New(rand.NewPCG(1, 2)), 0, 8000, 0, 0), dayfiletest.GetSmallOptions()
	options.Roles = map[schema.ColumnID]dayfile.Role{scantest.TimeColumn.ID: dayfile.TimeRole, scantest.URLColumn.ID: dayfile.KeyRole}
	options.PageCells = 0
	file := dayfiletest.Build(t, []*segment.Segment{segmenttest.Build(t, batches, segment.Options{})}, nil, options)
	task := &dayscan.Task{Ranges: []snapshot.BatchRange{{Span: file.Spans[0]}}, Files: []*dayfile.File{file}, Filter: &filter, Segments: recordCounter{}}
	divided, err := dayscan.Divide(t.Context(), task, func(source *dayscan.Day) (*day, dayscan.Remainder) {
		days, remainder, _ := newDays(source, columns{key: scantest.URLColumn}, task)
		return days[0], remainder
	})
	require.NoError(t, err)
	return divided.Parts[0]
}

// The first read of a tier may use untiered cells that are cheaper than the outlying rows, and its second read key cells that are not.
func TestSecondReadOfATierMaySwitchToTheOutlyingRows(t *testing.T) {
	source := openAccessLogDay(t, scantest.NewRangePredicate(scantest.TimeColumn, "", value.NewIntKey(0)))
	cacheMemory := memory.NewBudget(64<<20).NewReservation(memory.Query, "the ranking")
	expected, reader := newTierReader(t.Context(), source, cacheMemory), newTierReader(t.Context(), source, cacheMemory)
	expected.readUntil(t.Context(), func() bool { return false })
	require.True(t, expected.isOutlying)
	require.Positive(t, expected.countKeys())

	reader.tiers = slices.Repeat([]readTier{{keyCount: 1, droppedWeight: 1}}, dayfile.TierCount)
	reader.lowerResidual(t.Context(), 0, 1<<20)
	assert.True(t, reader.isComplete())
	assert.ElementsMatch(t, expected.findReadKeys(scantest.AllHashes), reader.findReadKeys(scantest.AllHashes))
}
