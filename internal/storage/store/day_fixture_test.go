package store_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/dayfile/daybuild"
	"github.com/shardstat/shardstat/internal/storage/dayfile/dayfiletest"
	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

const (
	dayBatchCount, dayBatchRows = 24, 10
	dayFileDelay                = 25 * time.Second
)

var (
	dayColumns     = []schema.Column{{ID: 1, Name: "ts", Type: value.Timestamp}, {ID: 2, Name: "url", Type: value.Text}, {ID: 3, Name: "size", Type: value.Bigint}}
	dayBatches     = snapshot.ExtentIdentity{Extent: testExtent, Token: 0xa1}.GetPrefix(dayBatchCount)
	foreignBatches = snapshot.ExtentIdentity{Extent: testExtent, Token: 0xb1}.GetPrefix(dayBatchCount)
)

// dayFixture is a store whose copy of dayBatches has a text key.
type dayFixture struct{ *fixture }

// withoutSlimSegments and withoutDayFile edit the configuration of a dayFixture.
func withoutSlimSegments(config *store.Config) { config.Policy.HasSlimSegments = false }
func withoutDayFile(config *store.Config)      { config.Policy.DayFileRows = 0 }

// withMergeRows gives a copy other boundaries between its segments.
func withMergeRows(rowCount int) func(*store.Config) {
	return func(config *store.Config) { config.Policy.MergeRows = rowCount }
}

func newDayOptions() *daybuild.Options {
	options := dayfiletest.GetSmallOptions()
	options.Roles, options.DictionaryChunkSize = map[schema.ColumnID]dayfile.Role{1: dayfile.TimeRole, 2: dayfile.KeyRole, 3: dayfile.MeasureRole}, 16
	return &options
}

func openDayFixture(t *testing.T, fs *vfstest.Memory, edits ...func(*store.Config)) dayFixture {
	t.Helper()
	f := &fixture{t: t, fs: fs, damaged: make(chan snapshot.ExtentID, 100)}
	config := store.Config{FS: fs, Directory: directory, Policy: storetest.SmallPolicy, OnDamage: func(extent snapshot.ExtentID) { f.damaged <- extent }}
	config.Policy.DayFileRows, config.Policy.DayFile, config.Policy.DayFileDelay, config.Policy.HasSlimSegments = 10, newDayOptions(), dayFileDelay, true
	for _, edit := range edits {
		edit(&config)
	}
	var err error
	f.Store, err = store.Open(config)
	require.NoError(t, err)
	t.Cleanup(f.Close)
	return dayFixture{f}
}

// newDayFixture returns a sealed copy whose background work has ended.
func newDayFixture(t *testing.T, edits ...func(*store.Config)) dayFixture {
	f := openDayFixture(t, vfstest.NewMemory(), edits...)
	for sequence := range snapshot.Sequence(dayBatchCount) {
		group := &store.Group{Extent: testExtent, Token: dayBatches.Token, Start: sequence, Batches: [][]byte{batch.Encode(newDayBatch(int(sequence)))}}
		require.NoError(t, f.Append(t.Context(), group))
	}
	f.sealAndSettle()
	return f
}

func getDayRow(sequence, row int) (url string, size int64) {
	index := sequence*dayBatchRows + row
	return fmt.Sprintf("/videos/%x.mp4", uint32(index*index%97)*0x9e3779b1), int64(index)
}

func newDayBatch(sequence int) *batch.Batch {
	records := batch.New(&schema.Table{Columns: dayColumns})
	for records.RowCount = 0; records.RowCount < dayBatchRows; records.RowCount++ {
		url, size := getDayRow(sequence, records.RowCount)
		records.Vectors[0].AppendNumber(size * time.Minute.Microseconds())
		records.Vectors[1].AppendText([]byte(url))
		records.Vectors[2].AppendNumber(size)
	}
	return records
}

func (f dayFixture) sealAndSettle() {
	f.t.Helper()
	require.NoError(f.t, f.Seal(dayBatches))
	advanceTime(time.Minute)
}

// checkRows fails the test for a wrong row, and returns the error of a read.
func (f dayFixture) checkRows() (err error) {
	defer segment.RecoverReadError(&err)
	lease, err := f.Acquire(context.Background(), []snapshot.BatchRange{dayBatches})
	if err != nil {
		return err
	}
	defer lease.Release()
	var expected, actual []string
	for index := range dayBatchCount * dayBatchRows {
		url, size := getDayRow(index/dayBatchRows, index%dayBatchRows)
		expected = append(expected, fmt.Sprint(index/dayBatchRows, url, size))
	}
	firstSequence := 0
	for _, slice := range lease.Slices {
		rows, batchIndexes := segmenttest.ReadRows(slice.Segment, dayColumns)
		for index, row := range rows {
			actual = append(actual, fmt.Sprint(firstSequence+int(batchIndexes[index]), string(row[1].Key), row[2].Key.Int()))
		}
		firstSequence += slice.EndBatch
	}
	slices.Sort(expected)
	slices.Sort(actual)
	require.Equal(f.t, expected, actual)
	return nil
}

// hasDayFile reports whether the copy has a day file of which every projection and key is readable. It checks the keys.
func (f dayFixture) hasDayFile() bool {
	files, release := f.AcquireDayFiles(context.Background(), []snapshot.BatchRange{dayBatches})
	defer release()
	return files[0] != nil && f.readDayFile(files[0]) == nil
}

func (f dayFixture) readDayFile(file *dayfile.File) (err error) {
	defer segment.RecoverReadError(&err)
	require.NotEmpty(f.t, file.Projections)
	for index := range file.Projections {
		file.OpenProjection(&file.Projections[index]).Scan(context.Background(), nil, func(*projection.Page) bool { return true })
	}
	keys := file.OpenDictionary(dayColumns[1].ID)
	for index := range dayBatchCount * dayBatchRows {
		url, _ := getDayRow(index/dayBatchRows, index%dayBatchRows)
		_, isFound := keys.FindCode(value.Key(url))
		require.True(f.t, isFound)
	}
	return nil
}

// requireRewritten checks that the copy is intact, has a day file and only slim segments, and that no other file is left.
func (f dayFixture) requireRewritten() {
	f.t.Helper()
	require.NoError(f.t, f.checkRows())
	require.True(f.t, f.hasDayFile())
	stats := f.GetStats()
	require.Equal(f.t, stats.SegmentCount, stats.SlimSegmentCount)
	require.Zero(f.t, stats.PendingCompactionCount)
	require.EqualValues(f.t, f.fs.GetUsedBytes(), int64(stats.SegmentBytes)+stats.DayFileBytes+stats.QuarantinedBytes, f.listFiles())
}

func (f dayFixture) listPaths(suffix string) (paths []string) {
	for name := range strings.FieldsSeq(f.listFiles()) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, path.Join(directory, name))
		}
	}
	require.NotEmpty(f.t, paths, "no file ends with %q", suffix)
	return paths
}

// damageOrRemove spoils a random one of the files with suffix.
func (f dayFixture) damageOrRemove(random *rand.Rand, suffix string) {
	paths := f.listPaths(suffix)
	name, kindIndex := paths[random.IntN(len(paths))], random.IntN(len(vfstest.AllDamage)+1)
	if kindIndex == len(vfstest.AllDamage) || !f.fs.DamageFile(random, name, vfstest.AllDamage[kindIndex]) {
		require.NoError(f.t, f.fs.Remove(name))
	}
}

func (f dayFixture) repairFrom(sources ...store.Source) error {
	return f.Repair(f.t.Context(), dayBatches, sources)
}

func scrubAllFiles() { advanceTime(storetest.SmallPolicy.ScrubInterval + time.Minute) }
