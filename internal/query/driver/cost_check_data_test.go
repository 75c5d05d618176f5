//go:build linux

package driver

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/dayfile/daybuild"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// The check of costs runs on a model of a worker's days at a scale of 1 to 2^costSizeShift.
const (
	costSizeShift, costExtentCount, costWorkerCount = 6, 4, 2
	costBatchRows, costGroupBatches                 = 100, 500
)

// costTable is the records of a logGenerator in the directory of a real store.
type costTable struct {
	generator  logGenerator
	batchCount snapshot.Sequence
	// sizeOffset is added to each size, so that no sum is 0.
	sizeOffset  int64
	hasDayFiles bool
	// dayFileStride is the argument of listRetracted for the batches that the day files omit.
	dayFileStride snapshot.Sequence

	directory string
	// extents has no retractions.
	extents []snapshot.Extent
}

// listRetracted returns every stride-th batch, or none if stride is 0.
func (c *costTable) listRetracted(stride snapshot.Sequence) (retracted []snapshot.Span) {
	for end := stride; stride > 0 && end <= c.batchCount; end += stride {
		retracted = append(retracted, snapshot.Span{Start: end - 1, End: end})
	}
	return retracted
}

// listExtents returns the extents of a snapshot in which every stride-th batch is retracted.
func (c *costTable) listExtents(stride snapshot.Sequence) (extents []*snapshot.Extent) {
	for _, extent := range c.extents {
		extent.Retracted = c.listRetracted(stride)
		extent.RecordCount -= uint64(len(extent.Retracted) * costBatchRows)
		extents = append(extents, &extent)
	}
	return extents
}

func (c *costTable) openStore(t *testing.T, size memory.Size, dayFileDelay time.Duration) *store.Store {
	policy, options := store.DefaultPolicy, daybuild.DefaultOptions
	options.Roles = map[schema.ColumnID]dayfile.Role{
		1: dayfile.TimeRole, 2: dayfile.IdentifierRole, 3: dayfile.KeyRole, 4: dayfile.MeasureRole,
		5: dayfile.ClusterRole, 6: dayfile.DimensionRole, 7: dayfile.MeasureRole,
	}
	policy.BuildRows, policy.MergeRows, policy.MinRankedRows = 1<<16, 1<<17, 1<<14
	policy.DayFile, policy.DayFileRows, policy.DayFileDelay, policy.MaxPrefetchedSegments = &options, 0, dayFileDelay, 0
	if c.hasDayFiles {
		policy.DayFileRows = 1
	}
	opened, err := store.Open(store.Config{FS: vfs.OS, Directory: c.directory, Policy: policy, Resources: store.Resources{Memory: memory.NewBudget(size)}})
	require.NoError(t, err)
	return opened
}

// writeFiles stores the records, which depend only on seed and on the parameters of c, and waits for the compaction.
func (c *costTable) writeFiles(t *testing.T, seed uint64) {
	c.generator.Rand = rand.New(rand.NewPCG(seed, 0))
	target := c.openStore(t, 2<<30, 0)
	defer target.Close()
	for period := range costExtentCount {
		extent := c.appendExtent(t, target, period)
		batches := snapshot.BatchRange{Extent: extent.ID, Span: snapshot.Span{End: c.batchCount}}
		target.SetRetractedBatches(batches.GetIdentity(), c.listRetracted(c.dayFileStride))
		require.NoError(t, target.Seal(batches))
		c.extents = append(c.extents, extent)
	}
	require.Eventually(t, func() bool {
		stats := target.GetStats()
		return stats.PendingCompactionCount == 0 && (stats.DayFileCount == costExtentCount || !c.hasDayFiles)
	}, 10*time.Minute, 10*time.Millisecond)
}

func (c *costTable) appendExtent(t *testing.T, target *store.Store, period int) snapshot.Extent {
	const sizeIndex = 3
	rowCount := int64(c.batchCount) * costBatchRows
	extent := snapshot.Extent{
		ID: snapshot.ExtentID(period + 1), Replicas: []snapshot.WorkerID{snapshot.WorkerID(period % costWorkerCount)},
		BatchCount: c.batchCount, RecordCount: uint64(rowCount), MinTime: math.MaxInt64, MaxTime: math.MinInt64,
	}
	table := &schema.Table{Columns: segmenttest.Columns, Layout: schema.Layout{KeyColumn: 3, ClusterColumn: 5}}
	group := &store.Group{Extent: extent.ID}
	for sequence := range c.batchCount {
		records := batch.New(table)
		for offset := range int64(costBatchRows) {
			row := c.generator.drawRow(int64(period)*extentDuration + (int64(sequence)*costBatchRows+offset)*(extentDuration/rowCount))
			row[sizeIndex] = value.NewInt(row[sizeIndex].Key.Int() + c.sizeOffset)
			extent.MinTime, extent.MaxTime = min(extent.MinTime, row[0].Key.Int()), max(extent.MaxTime, row[0].Key.Int())
			appendLogRow(records, row)
		}
		group.Batches = append(group.Batches, batch.Encode(records))
		if len(group.Batches) == costGroupBatches || sequence == c.batchCount-1 {
			require.NoError(t, target.Append(t.Context(), group))
			group = &store.Group{Extent: extent.ID, Start: sequence + 1}
		}
	}
	return extent
}
