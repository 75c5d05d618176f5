package driver

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/dayfile/daybuild"
	"github.com/shardstat/shardstat/internal/storage/dayfile/dayfiletest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// The extents of a dayCluster are consecutive periods of extentDuration from the epoch on, so late records can precede the epoch.
const extentDuration = 6 * calendar.Hour

var dayDirectories = []string{"img", "api", "video"}

// logGenerator draws the records of a request log in segmenttest.Columns. The column object is a client, and extreme is a status.
type logGenerator struct {
	*rand.Rand
	keyCount  float64
	isUniform bool
	// nullShare applies to every column.
	nullShare        float64
	hasNegativeSizes bool
	// hasLimits adds the most extreme values of each type. The sums of an extent then overflow an int64.
	hasLimits bool
}

func newLogGenerator(random *rand.Rand) logGenerator {
	return logGenerator{
		Rand: random, keyCount: []float64{30, 2000, 1e5}[random.IntN(3)], isUniform: random.IntN(5) == 0,
		nullShare: []float64{0, 0, 0.01, 0.3}[random.IntN(4)], hasNegativeSizes: random.IntN(5) == 0, hasLimits: random.IntN(6) == 0,
	}
}

// drawClient returns a multiple of 10^9, or a less frequent number that has the same 40-bit hash as one of those.
func (g logGenerator) drawClient() int64 {
	client := int64(math.Pow(g.keyCount, g.Float64())) * 1e9
	if g.IntN(20) == 0 {
		return keyhash.Unmix(keyhash.Mix(client) ^ 1)
	}
	return client
}

// drawRow returns a record that arrives at time. Some keys are popular in one hour only, and every seventh is shared by all customers.
func (g logGenerator) drawRow(time int64) segmenttest.Row {
	key := int(math.Pow(g.keyCount, g.Float64()))
	if g.isUniform {
		key = g.IntN(int(g.keyCount))
	} else if g.IntN(10) == 0 {
		key = 1e6 + int(time/calendar.Hour)*3 + g.IntN(3)
	}
	customer, owner := fmt.Sprint("c", key*key%11), fmt.Sprint("c", key*key%11)
	if key%7 == 3 {
		customer, owner = fmt.Sprint("c", g.IntN(12)), "common"
	}
	switch g.IntN(40) {
	case 0:
		time -= g.Int64N(2 * extentDuration)
	case 1:
		time -= time % calendar.Hour
	}
	status, size := []int64{200, 200, 200, 200, 206, 304, 404}[g.IntN(7)], int64(math.Exp(4+float64(key%8)))+int64(key%100)
	switch {
	case status == 304:
		size = 0
	case status == 206:
		size = g.Int64N(size)
	case g.hasNegativeSizes && g.IntN(4) == 0:
		size = -size
	}
	url := fmt.Sprintf("/%s/%s/%x%s", owner, dayDirectories[key%3], key, []string{".jpg", ".mp4"}[key/3%2])
	row := segmenttest.Row{
		value.NewInt(time), value.NewInt(g.drawClient()), value.New(value.Key(url)), value.NewInt(size),
		value.New(value.Key(customer)), value.NewInt(status), value.NewInt(value.EncodeDouble(math.Round(g.NormFloat64()*1000) / 8)),
	}
	if g.hasLimits {
		g.maybeSetLimit(row)
	}
	for index := range row {
		if g.Float64() < g.nullShare {
			row[index] = value.Value{}
		}
	}
	return row
}

// maybeSetLimit gives a few records the time of a wrong clock, or an extreme size or latency.
func (g logGenerator) maybeSetLimit(row segmenttest.Row) {
	switch g.IntN(1000) {
	case 0:
		row[0] = value.NewInt([]int64{batch.MinTimestamp, batch.MaxTimestamp, 40 * calendar.Day}[g.IntN(3)])
	case 1, 2:
		row[3] = value.NewInt([]int64{math.MinInt64, math.MaxInt64, math.MaxInt64 - 1, 1 << 60, -1 << 60, 1 << 53}[g.IntN(6)])
	case 3, 4, 5:
		row[6] = value.NewInt(value.EncodeDouble([]float64{math.Inf(1), math.Inf(-1), math.NaN(), 1e300, math.SmallestNonzeroFloat64}[g.IntN(5)]))
	}
}

func appendLogRow(records *batch.Batch, row segmenttest.Row) {
	records.RowCount++
	for column, cell := range row {
		switch vector := &records.Vectors[column]; {
		case !cell.Valid:
			vector.AppendNull()
		case vector.Type == value.Text:
			vector.AppendText([]byte(cell.Key))
		default:
			vector.AppendNumber(cell.Key.Int())
		}
	}
}

// drawEvenBatches returns 8,000 records of the first extent, which all have every column.
func (g logGenerator) drawEvenBatches() (batches []*batch.Batch) {
	const batchCount, batchRows = 8, 1000
	for index := range batchCount * batchRows {
		if index%batchRows == 0 {
			batches = append(batches, batch.New(&schema.Table{Columns: segmenttest.Columns}))
		}
		appendLogRow(batches[len(batches)-1], g.drawRow(int64(index)*extentDuration/(batchCount*batchRows)))
	}
	return batches
}

// drawBatches returns the batches of the extent that starts at startTime.
func (g logGenerator) drawBatches(startTime int64) (batches []*batch.Batch) {
	batchCount, batchRows := 4+g.IntN(12), 20+g.IntN(150)
	for index := range batchCount * batchRows {
		if index%batchRows == 0 {
			batches = append(batches, batch.New(&schema.Table{Columns: segmenttest.Columns}))
		}
		appendLogRow(batches[len(batches)-1], g.drawRow(startTime+int64(index)*extentDuration/int64(batchCount*batchRows)))
	}
	// The extent was sealed before the column was added.
	if absent := g.IntN(12 * len(segmenttest.Columns)); absent < len(segmenttest.Columns) {
		for _, each := range batches {
			each.Vectors = slices.Delete(each.Vectors, absent, absent+1)
		}
	}
	return batches
}

// sealedExtent is the stored form of one extent. Its file may be nil.
type sealedExtent struct {
	segments []*segment.Segment
	storage  *dayfiletest.Storage
	file     *dayfile.File
}

// dayStore is the operation.Store and the operation.DayFileStore of all workers.
type dayStore map[snapshot.ExtentID]*sealedExtent

func (s dayStore) Acquire(_ context.Context, ranges []snapshot.BatchRange) (segment.Lease, error) {
	lease := segment.Lease{Release: func() {}}
	for _, batches := range ranges {
		start, end := int(batches.Start), int(batches.End)
		for _, stored := range s[batches.Extent].segments {
			if slice := (segment.Slice{Segment: stored, StartBatch: max(start, 0), EndBatch: min(end, stored.CountBatches())}); slice.StartBatch < slice.EndBatch {
				lease.Slices = appendJoinedSlice(lease.Slices, slice)
			}
			start, end = start-stored.CountBatches(), end-stored.CountBatches()
		}
	}
	return lease, nil
}

// appendJoinedSlice joins added with the last of list if it follows that in the same segment, as a worker's store does.
func appendJoinedSlice(list []segment.Slice, added segment.Slice) []segment.Slice {
	last := len(list) - 1
	if last < 0 || list[last].Segment != added.Segment || list[last].EndBatch > added.StartBatch {
		return append(list, added)
	}
	list[last] = segment.JoinSlices([]segment.Slice{list[last], added})
	return list
}

func (s dayStore) AcquireDayFiles(_ context.Context, ranges []snapshot.BatchRange) (files []*dayfile.File, release func()) {
	for _, batches := range ranges {
		files = append(files, s[batches.Extent].file)
	}
	return files, func() {}
}

// dayUsage is what a dayscan.Observer has seen during one query.
type dayUsage struct {
	answeredRoundCount int
	// roundCount is that of the whole query.
	roundCount int
	// failures has the reason of each fallback to the segments.
	failures []error
	// projectionNames has the name of the projection of each scan.
	projectionNames []string
}

// dayCluster is a testCluster whose workers have several sealed extents, most of them with a day file.
type dayCluster struct {
	testCluster
	store dayStore
	// hasTypicalRoles states that url is the key, object an identifier, customer the cluster, extreme a dimension and size the main measure.
	hasTypicalRoles bool
	// hasFileOfSnapshot states that some day file has exactly the batches that the queries read, and hasOnlyFilesOfSnapshot that all have.
	hasFileOfSnapshot, hasOnlyFilesOfSnapshot bool

	mu    sync.Mutex
	usage dayUsage
}

func (c *dayCluster) ObserveScan(scan dayscan.Scan) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.usage.projectionNames = append(c.usage.projectionNames, scan.Projection.Name)
}

func (c *dayCluster) ObserveRound(failure error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if failure == nil {
		c.usage.answeredRoundCount++
	} else {
		c.usage.failures = append(c.usage.failures, failure)
	}
}

// drawGaps returns up to two disjoint spans of the first batchCount batches, which leave at least one.
func drawGaps(random *rand.Rand, batchCount snapshot.Sequence) (gaps []snapshot.Span) {
	for end := snapshot.Sequence(0); random.IntN(3) == 0 && len(gaps) < 2 && end+2 < batchCount; end++ {
		start := end + snapshot.Sequence(random.IntN(int(batchCount-end-2)))
		end = start + 1 + snapshot.Sequence(random.IntN(2))
		gaps = append(gaps, snapshot.Span{Start: start, End: end})
	}
	return gaps
}

func newDayCluster(t *testing.T, random *rand.Rand) *dayCluster {
	c, config, options := &dayCluster{store: dayStore{}, hasOnlyFilesOfSnapshot: true}, drawConfig(random), dayfiletest.DrawOptions(random)
	config.Store, config.DayFiles, config.DayObserver, config.SizeShift = c.store, c.store, c, []uint{0, 6, 12}[random.IntN(3)]
	c.hasTypicalRoles = slices.Equal([]dayfile.Role{
		dayfile.TimeRole, dayfile.IdentifierRole, dayfile.KeyRole, dayfile.MeasureRole, dayfile.ClusterRole, dayfile.DimensionRole, dayfile.MeasureRole,
	}, []dayfile.Role{options.Roles[1], options.Roles[2], options.Roles[3], options.Roles[4], options.Roles[5], options.Roles[6], options.Roles[7]})
	generator, workerCount := newLogGenerator(random), []int{1, 1, 2, 3}[random.IntN(4)]
	c.hasTypicalRoles = c.hasTypicalRoles && !generator.hasLimits
	var extents []*snapshot.Extent
	for worker := range workerCount {
		for period := range 1 + random.IntN(4) {
			extent := &snapshot.Extent{ID: snapshot.ExtentID(len(extents) + 1), Replicas: []snapshot.WorkerID{snapshot.WorkerID(worker)}}
			c.addExtent(t, random, extent, generator.drawBatches(int64(period)*extentDuration), options)
			extents = append(extents, extent)
		}
	}
	c.startWorkers(t, random, config, workerCount, extents)
	return c
}

// addExtent stores batches, and completes extent as a snapshot that may be old or have retractions. The day file may reflect other ones.
func (c *dayCluster) addExtent(t *testing.T, random *rand.Rand, extent *snapshot.Extent, batches []*batch.Batch, options daybuild.Options) {
	c.hasTypicalRoles = c.hasTypicalRoles && len(batches[0].Vectors) == len(segmenttest.Columns)
	stored, batchCount := &sealedExtent{segments: dayfiletest.BuildSegments(t, random, batches)}, snapshot.Sequence(len(batches))
	if extent.BatchCount, c.store[extent.ID] = batchCount, stored; random.IntN(6) == 0 {
		extent.BatchCount -= snapshot.Sequence(random.IntN(int(batchCount - 1)))
	}
	extent.Retracted = drawGaps(random, extent.BatchCount)
	liveSpans := snapshot.AppendLiveSpans(nil, extent.BatchCount, extent.Retracted)
	extent.MinTime, extent.MaxTime = math.MaxInt64, math.MinInt64
	for _, span := range liveSpans {
		for _, row := range segmenttest.ListRows(batches[span.Start:span.End]) {
			if c.records, extent.RecordCount = append(c.records, row), extent.RecordCount+1; row[0].Valid {
				extent.MinTime, extent.MaxTime = min(extent.MinTime, row[0].Key.Int()), max(extent.MaxTime, row[0].Key.Int())
			}
		}
	}
	if random.IntN(8) == 0 {
		return
	}
	fileSpans := snapshot.AppendLiveSpans(nil, batchCount, [][]snapshot.Span{nil, nil, extent.Retracted, drawGaps(random, batchCount)}[random.IntN(4)])
	stored.storage, c.hasFileOfSnapshot = new(dayfiletest.Storage), c.hasFileOfSnapshot || slices.Equal(fileSpans, liveSpans)
	c.hasOnlyFilesOfSnapshot = c.hasOnlyFilesOfSnapshot && slices.Equal(fileSpans, liveSpans)
	require.NoError(t, daybuild.Build(t.Context(), stored.storage, dayfiletest.NewInput(stored.segments, fileSpans), options))
	stored.file = dayfiletest.Open(t, stored.storage)
}

// assertQuery compares the result of a query with a naive computation, and returns how it has used the day files.
func (c *dayCluster) assertQuery(t *testing.T, text string, method Method) dayUsage {
	t.Helper()
	query := bindQuery(t, text)
	expected, expectedErr := plantest.Evaluate(query, c.records)
	reply, err := c.runQuery(t, query, method)
	if expectedErr != nil {
		require.Error(t, err, text)
	} else if assert.NoError(t, err, text) && len(expected)+len(reply.Rows) > 0 {
		assert.Equal(t, expected, [][]value.Value(reply.Rows), "method %q: %s", method, text)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	usage := c.usage
	if c.usage = (dayUsage{}); err == nil {
		usage.roundCount = reply.RoundCount
	} else {
		usage.failures = nil // The rows that the segments add may have the query's own error.
	}
	return usage
}
