package driver

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/dayfile/daybuild"
	"github.com/shardstat/shardstat/internal/storage/dayfile/dayfiletest"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// countingSource adds the size of each read to readBytes.
type countingSource struct {
	*bytes.Reader
	readBytes *atomic.Int64
}

func (s countingSource) ReadAt(buffer []byte, offset int64) (int, error) {
	s.readBytes.Add(int64(len(buffer)))
	return s.Reader.ReadAt(buffer, offset)
}

// meteredExtent is the files of an extent. The bytes that a query reads from them measure its work.
type meteredExtent struct {
	records      [][]value.Value
	segmentFiles [][]byte
	// dayStorage is nil until buildDayFile.
	dayStorage *dayfiletest.Storage
	// If cache is nil, each worker reads a page at most once.
	cache     *pagecache.Cache
	readBytes atomic.Int64
}

// newMeteredExtent returns segmentCount segments of one batch, with the rows that newRow returns for ascending indexes.
func newMeteredExtent(t *testing.T, segmentCount, segmentRows int, newRow func(index int64) segmenttest.Row) *meteredExtent {
	e := new(meteredExtent)
	for range segmentCount {
		rows := batch.New(&schema.Table{Columns: segmenttest.Columns})
		for range segmentRows {
			row := newRow(int64(len(e.records)))
			appendLogRow(rows, row)
			e.records = append(e.records, row)
		}
		e.segmentFiles = append(e.segmentFiles, segmenttest.Encode(t, func(output *pagefile.Writer) error {
			return segment.Build(t.Context(), output, []*batch.Batch{rows}, segment.Options{})
		}))
	}
	return e
}

func (e *meteredExtent) openFile(data []byte) (*pagefile.Reader, error) {
	config := pagefile.Config{Name: "metered file", Source: countingSource{bytes.NewReader(data), &e.readBytes}, Size: int64(len(data))}
	if e.cache != nil {
		config.Owner = e.cache.NewOwner()
	}
	return pagefile.Open(config, nil)
}

// WriteScratchFile implements scan.ScratchStore. The reads of its files count too.
func (e *meteredExtent) WriteScratchFile(encode func(*pagefile.Writer) error) (*pagefile.Reader, func(), error) {
	data, err := pagefile.Encode(nil, encode)
	if err != nil {
		return nil, nil, err
	}
	file, err := e.openFile(data)
	return file, func() {}, err
}

func (e *meteredExtent) openExtent(t *testing.T) *sealedExtent {
	stored := new(sealedExtent)
	for _, data := range e.segmentFiles {
		file, err := e.openFile(data)
		require.NoError(t, err)
		opened, err := segment.Open(file, nil)
		require.NoError(t, err)
		stored.segments = append(stored.segments, opened)
	}
	if e.dayStorage == nil {
		return stored
	}
	var err error
	stored.file, err = dayfile.Open(func(index int) (*pagefile.Reader, error) {
		if e.dayStorage.Parts[index] == nil {
			return nil, nil
		}
		return e.openFile(e.dayStorage.Parts[index])
	}, nil)
	require.NoError(t, err)
	return stored
}

func (e *meteredExtent) buildDayFile(t *testing.T) {
	storage, options := new(dayfiletest.Storage), dayfiletest.GetSmallOptions()
	options.Roles = map[schema.ColumnID]dayfile.Role{
		1: dayfile.TimeRole, 2: dayfile.IdentifierRole, 3: dayfile.KeyRole, 4: dayfile.MeasureRole, 5: dayfile.ClusterRole, 6: dayfile.DimensionRole,
	}
	require.NoError(t, daybuild.Build(t.Context(), storage, dayfiletest.NewInput(e.openExtent(t).segments, nil), options))
	e.dayStorage = storage
}

// startWorker returns a new cluster of one worker with config, which has opened the files of e.
func (e *meteredExtent) startWorker(t *testing.T, config Config) *testCluster {
	cluster, store := &testCluster{records: e.records}, dayStore{1: e.openExtent(t)}
	config.Store, config.DayFiles = store, store
	extent := &snapshot.Extent{
		ID: 1, Replicas: []snapshot.WorkerID{0}, MaxTime: extentDuration,
		BatchCount: snapshot.Sequence(len(e.segmentFiles)), RecordCount: uint64(len(e.records)),
	}
	cluster.startWorkers(t, rand.New(rand.NewPCG(1, 0)), config, 1, []*snapshot.Extent{extent})
	return cluster
}

// measureReadBytes checks the answer of a new worker with config to a query, and returns the bytes that the query has read.
func (e *meteredExtent) measureReadBytes(t *testing.T, config Config, text string) int64 {
	cluster := e.startWorker(t, config)
	e.readBytes.Store(0)
	cluster.checkQuery(t, text)
	return e.readBytes.Load()
}

// newRequestRow returns a record of segmenttest.Columns. The column object is a client, and extreme is a status.
func newRequestRow(index, client, key, status, size int64) segmenttest.Row {
	url := fmt.Sprintf("/c%d/%016x.jpg", key%10, uint64(key)*0x9e3779b97f4a7c15)
	return segmenttest.Row{
		value.NewInt(index), value.NewInt(client), value.NewText(url), value.NewInt(size), value.NewText(fmt.Sprint("c", key%10)), value.NewInt(status), {},
	}
}

func TestDayFileReadsLittleMoreThanSegmentsForOneClient(t *testing.T) {
	const segmentCount, segmentRows, maxRatio = 40, 200, 3
	random := rand.New(rand.NewPCG(1, 0))
	extent := newMeteredExtent(t, segmentCount, segmentRows, func(index int64) segmenttest.Row {
		return newRequestRow(index, index/2, index, 200, random.Int64N(1e6))
	})
	config := Config{SizeShift: 6}
	queries := map[string]string{
		"percentile":        "SELECT median(size) FROM t WHERE object = 1000",
		"expression of url": `SELECT url, count(*) FROM t WHERE object = 1000 AND substring(url from '\.([a-z0-9]+)$') = 'jpg' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10`,
	}
	segmentBytes := map[string]int64{}
	for name, text := range queries {
		segmentBytes[name] = extent.measureReadBytes(t, config, text)
	}
	extent.buildDayFile(t)
	for name, text := range queries {
		t.Run(name, func(t *testing.T) {
			require.LessOrEqual(t, extent.measureReadBytes(t, config, text), maxRatio*segmentBytes[name])
		})
	}
}

func TestGroupOfZerosDoesNotMultiplyTheCostOfARanking(t *testing.T) {
	const maxRatio = 2
	const grouped = "SELECT * FROM (SELECT extreme, url, row_number() OVER (PARTITION BY extreme ORDER BY sum(size) DESC, url) AS r " +
		"FROM t WHERE %s GROUP BY 1, 2) s WHERE r <= 3"
	extent := newMeteredExtent(t, 2, 4000, func(index int64) segmenttest.Row {
		if index%8 != 1 {
			return newRequestRow(index, 0, index, 304, 0)
		}
		return newRequestRow(index, 0, index%20, 200, index%20)
	})
	extent.buildDayFile(t)
	config := Config{SizeShift: 6}
	separateBytes := extent.measureReadBytes(t, config, fmt.Sprintf(grouped, "extreme <> 304")) +
		extent.measureReadBytes(t, config, "SELECT url, sum(size) FROM t WHERE extreme = 304 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3")
	require.LessOrEqual(t, extent.measureReadBytes(t, config, fmt.Sprintf(grouped, "true")), maxRatio*separateBytes)
}

func TestModeOfFlatKeysPerGroupIsLinearInTheRecords(t *testing.T) {
	const segmentCount, segmentRows, scale = 8, 500, 4
	measureSegments := func(count int) int64 {
		random := rand.New(rand.NewPCG(1, 0))
		extent := newMeteredExtent(t, count, segmentRows, func(index int64) segmenttest.Row {
			return newRequestRow(index, random.Int64N(1e9), 0, random.Int64N(100), 0)
		})
		extent.cache = pagecache.New(8 << 10) // It holds about one segment, so each pass over all reads them again.
		return extent.measureReadBytes(t, Config{Memory: memory.NewBudget(256 << 10), Scratch: extent}, "SELECT extreme, mode(object) FROM t GROUP BY 1")
	}
	smallBytes, largeBytes := measureSegments(segmentCount), measureSegments(scale*segmentCount)
	require.LessOrEqual(t, largeBytes, 2*scale*smallBytes)
}

// overriddenPoint is a choice.Overrides that overrides only itself.
type overriddenPoint choice.Point

func (p overriddenPoint) IsOverridden(point choice.Point) bool { return point == choice.Point(p) }

func (overriddenPoint) GetLimit(_ choice.Point, defaultLimit int) int { return defaultLimit }

// The test must not run in parallel with another, because choice.Override applies to the whole process.
func TestGroupingThatSegmentsAnswerIsNotRefusedWithADayFile(t *testing.T) {
	const text = "SELECT count(*), max(hits) FROM (SELECT url, extreme, count(*) AS hits FROM t GROUP BY 1, 2) pairs"
	random := rand.New(rand.NewPCG(1, 0))
	extent := newMeteredExtent(t, 8, 1000, func(index int64) segmenttest.Row {
		return newRequestRow(index, 0, random.Int64N(1000), random.Int64N(30), 0)
	})
	config := Config{Memory: memory.NewBudget(768 << 10)}
	extent.startWorker(t, config).checkQuery(t, text)
	extent.buildDayFile(t)
	extent.startWorker(t, config).checkQuery(t, text)
	defer choice.Override(overriddenPoint(choice.CheaperSegments))() // Only the refusals of narrower slices then lead to the segments.
	extent.startWorker(t, config).checkQuery(t, text)
}

func TestManySpansDoNotMultiplyTheBytesOfAKeyedExchange(t *testing.T) {
	const batchCount, batchRows, maxRatio = 4000, 4, 1.5
	var batches []*batch.Batch
	for index := range int64(batchCount * batchRows) {
		if index%batchRows == 0 {
			batches = append(batches, batch.New(&schema.Table{Columns: segmenttest.Columns}))
		}
		appendLogRow(batches[len(batches)-1], newRequestRow(index, 0, index, 0, 0))
	}
	stored := &sealedExtent{segments: []*segment.Segment{segmenttest.Build(t, batches, segment.Options{})}}
	measureSentBytes := func(retracted []snapshot.Span) uint64 {
		var extents []*snapshot.Extent
		for worker := range 2 {
			extents = append(extents, &snapshot.Extent{
				ID: snapshot.ExtentID(worker + 1), Replicas: []snapshot.WorkerID{snapshot.WorkerID(worker)}, MaxTime: extentDuration,
				BatchCount: batchCount, RecordCount: batchCount / 2 * batchRows, Retracted: retracted,
			})
		}
		cluster, config := new(testCluster), Config{Store: dayStore{1: stored, 2: stored}, Memory: memory.NewBudget(16 << 20)}
		cluster.startWorkers(t, rand.New(rand.NewPCG(1, 0)), config, len(extents), extents)
		reply, err := cluster.runQuery(t, bindQuery(t, "SELECT count(DISTINCT url) FROM t"), "")
		require.NoError(t, err)
		require.Equal(t, value.NewInt(batchCount/2*batchRows), reply.Rows[0][0])
		return reply.Total.Bytes
	}
	var interleaved []snapshot.Span
	for start := snapshot.Sequence(0); start < batchCount; start += 2 {
		interleaved = append(interleaved, snapshot.Span{Start: start, End: start + 1})
	}
	adjacentBytes, interleavedBytes := measureSentBytes([]snapshot.Span{{End: batchCount / 2}}), measureSentBytes(interleaved)
	require.LessOrEqual(t, float64(interleavedBytes), maxRatio*float64(adjacentBytes))
}

func TestOversizedResultOfAnOuterGroupingIsRefusedAfterOneExchange(t *testing.T) {
	const grouping, maxRatio = " FROM (SELECT object, size, count(*) AS hits FROM t GROUP BY 1, 2) pairs GROUP BY object HAVING max(hits) > 0", 3
	extent := newMeteredExtent(t, 4, 4000, func(index int64) segmenttest.Row { return newRequestRow(index, index, 0, 0, index%7) })
	extent.cache = pagecache.New(8 << 10)
	config := Config{Memory: memory.NewBudget(4 << 20)}
	smallResultBytes := extent.measureReadBytes(t, config, "SELECT object, max(hits)"+grouping+" AND max(hits) + object < 5")
	cluster := extent.startWorker(t, config)
	extent.readBytes.Store(0)
	_, err := cluster.runQuery(t, bindQuery(t, "SELECT object, max(hits)"+grouping), "")
	require.Equal(t, errcode.TooLarge, errcode.Get(err))
	require.LessOrEqual(t, extent.readBytes.Load(), maxRatio*smallResultBytes)
	// The same rows exceed the memory in the first attempt, but the result has only one of their columns.
	cluster = extent.startWorker(t, Config{Memory: memory.NewBudget(14 << 20)})
	reply, err := cluster.runQuery(t, bindQuery(t, "SELECT max(hits)"+grouping), MethodShuffle)
	require.NoError(t, err)
	require.Equal(t, slices.Repeat([][]value.Value{{value.NewInt(1)}}, len(extent.records)), [][]value.Value(reply.Rows))
}

func TestRankingOfAFlatIdentifierLeavesItsLastTierToTheSegments(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	extent := newMeteredExtent(t, 4, 4000, func(index int64) segmenttest.Row {
		return newRequestRow(index, random.Int64N(32000), random.Int64N(100), 200, random.Int64N(1000))
	})
	extent.buildDayFile(t)
	observer := new(dayCluster)
	extent.startWorker(t, Config{SizeShift: 14, DayObserver: observer}).checkQuery(t, "SELECT mode(object) FROM t")
	require.NotEmpty(t, observer.usage.failures)
}
