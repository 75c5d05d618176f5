package state

import (
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func TestColumnStoresAnyNumbers(t *testing.T) {
	random, coder := rand.New(rand.NewPCG(1, 2)), new(columnCoder)
	for trial := range 2000 {
		count := random.IntN(40)
		if trial%500 == 0 {
			count += bitpack.MaxRiceCount
		}
		numbers, weights := make([]uint64, count), make([]uint64, count)
		factor, shift := 1+random.Uint64N(1000), random.IntN(65)
		for index := range numbers {
			numbers[index], weights[index] = factor*(random.Uint64()>>shift), random.Uint64()>>random.IntN(65)
			if random.IntN(30) == 0 {
				numbers[index] = math.MaxUint64
			}
		}
		if trial%2 == 0 {
			weights = nil
		}
		var writer wire.Writer
		coder.putColumn(&writer, numbers, weights)
		reader := wire.NewReader(writer.Buffer)
		require.Equal(t, numbers, coder.readColumn(reader, count, weights))
		require.NoError(t, reader.Finish())
	}
}

// The chunk format includes bitpack's Rice code, so a change of that code needs a migration.
func TestChunkEncodingIsStable(t *testing.T) {
	const expected = "8080f28183898506000301ee01010609c73957070d648004f02e90bf0509da0f1c0201010007020102" +
		"00120a010104070e0811010000d00f02010200120200046c6f6164010001020019010d010506d0410062"
	chunk := &historyChunk{fillTime: 1_700_000_000_000_000}
	before := totals{BatchCount: 512, RecordCount: 6000, RawBytes: 90_000, MinTime: -5, MaxTime: 1000}
	for index, size := range []batchSize{{RecordCount: 10, RawBytes: 170}, {RecordCount: 700, RawBytes: 9000}, {RecordCount: 3, RawBytes: 41}} {
		revision := catalog.Revision(100 + 7*index*index)
		chunk.addCommit(revision, before, revision-1)
		chunk.addBatch(size, []string{"", "load"}[index%2])
		before.BatchCount++
		before.RecordCount, before.RawBytes, before.MaxTime = before.RecordCount+size.RecordCount, before.RawBytes+size.RawBytes, 3*before.MaxTime
	}
	require.Equal(t, expected, hex.EncodeToString(chunk.encode()))
	require.Equal(t, chunk, decodeChunk(chunk.encode()))
}

// longExtent is one extent of several chunks, with every batch and manifest kept in full for comparison.
type longExtent struct {
	*fixture
	id        snapshot.ExtentID
	batches   []catalog.BatchSummary
	manifests map[catalog.Snapshot]snapshot.Extent
}

func newLongExtent(t *testing.T, seed uint64) *longExtent {
	random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t, 2, new(newReplica(t)))
	e := &longExtent{fixture: f, id: f.openExtent(0).Extent, manifests: map[catalog.Snapshot]snapshot.Extent{}}
	loadOffsets := map[string]uint64{}
	for len(e.batches) < 7*chunkBatchCount/2 {
		group := make([]catalog.BatchSummary, 1+random.IntN(3))
		for index := range group {
			recordCount := 1 + random.Uint64N(2000)
			group[index] = catalog.BatchSummary{RecordCount: recordCount, RawBytes: 80*recordCount + random.Uint64N(recordCount)}
			if load := fmt.Sprint("file", random.IntN(3)); load != "file0" {
				group[index].Identity = newLoadIdentity(t, load, loadOffsets[load], loadOffsets[load]+1)
				loadOffsets[load]++
			}
		}
		f.now = f.now.Add(time.Duration(random.IntN(1e9)))
		require.Equal(t, catalog.Committed, f.commit(e.id, snapshot.Sequence(len(e.batches)), group...).Status)
		if e.batches = append(e.batches, group...); random.IntN(6) == 0 {
			e.addSnapshot()
		}
		if random.IntN(100) == 0 {
			f.twin.restart(t)
		}
	}
	return e
}

// addSnapshot returns the extent in a new snapshot, which comes from its totals and not from its history.
func (e *longExtent) addSnapshot() snapshot.Extent {
	taken := e.takeSnapshot()
	e.manifests[taken] = *e.getView(taken).Manifest.Extents[0]
	return e.manifests[taken]
}

func (e *longExtent) checkReplays() {
	e.twin.restart(e.t)
	for taken, expected := range e.manifests {
		for _, r := range []replica{e.replica, *e.twin} {
			view, err := r.machine.GetView(r.store, testTable, taken)
			require.NoError(e.t, err)
			require.Equal(e.t, expected, *view.Manifest.Extents[0])
		}
	}
}

// retractBatch checks the record count of a retraction, and returns the raw bytes that it removes.
func (e *longExtent) retractBatch(sequence snapshot.Sequence) (rawBytes uint64) {
	before, recordCount := e.addSnapshot(), e.batches[sequence].RecordCount
	actual := run[catalog.Retraction](e.fixture, &RetractBatch{Table: testTable, Batch: catalog.BatchID{Extent: e.id, Sequence: sequence}})
	require.Equal(e.t, catalog.Retraction{BatchCount: 1, RecordCount: recordCount}, actual)
	after := e.addSnapshot()
	require.Contains(e.t, after.Retracted, snapshot.Span{Start: sequence, End: sequence + 1})
	require.Equal(e.t, before.RecordCount-recordCount, after.RecordCount)
	e.batches[sequence] = catalog.BatchSummary{}
	return before.RawBytes - after.RawBytes
}

func TestRetractionsInTheMiddleOfAnExtent(t *testing.T) {
	for seed := range uint64(4) {
		e := newLongExtent(t, seed)
		if seed%2 == 0 {
			run[[]snapshot.Sequence](e.fixture, &SealExtents{Extents: []snapshot.ExtentID{e.id}})
		}
		for _, sequence := range []int{0, chunkBatchCount - 1, chunkBatchCount, chunkBatchCount + 2, 1234, len(e.batches) - 1} {
			expected := e.batches[sequence].RawBytes
			require.Equal(t, expected, e.retractBatch(snapshot.Sequence(sequence)))
		}
		var expected catalog.Retraction
		var remaining batchSize
		for _, batch := range e.batches {
			if load := batch.Identity.Load; load != nil && load.ID == "file1" {
				expected.BatchCount, expected.RecordCount = expected.BatchCount+1, expected.RecordCount+batch.RecordCount
			} else {
				remaining.RecordCount, remaining.RawBytes = remaining.RecordCount+batch.RecordCount, remaining.RawBytes+batch.RawBytes
			}
		}
		require.Equal(t, expected, run[catalog.Retraction](e.fixture, &RetractLoad{Table: testTable, Load: "file1"}))
		after := e.addSnapshot()
		require.Equal(t, remaining, batchSize{RecordCount: after.RecordCount, RawBytes: after.RawBytes})
		e.checkReplays()
	}
}

// Members sweep different keys at different times after a migration, so a sweep must not change any result.
func TestOldRawBytesAreProratedWhetherOrNotSwept(t *testing.T) {
	const sequence = 700
	var removedBytes [2]uint64
	for sweepCount := range removedBytes {
		e := newLongExtent(t, 1)
		exactBytes := e.batches[sequence].RawBytes
		e.now = e.now.Add(exactRawBytesLifetime)
		for range sweepCount {
			before := countBytes(e.store, chunkPrefix)
			run[any](e.fixture, &Sweep{})
			require.Less(t, countBytes(e.store, chunkPrefix), before*4/5)
		}
		removedBytes[sweepCount] = e.retractBatch(sequence)
		require.InEpsilon(t, exactBytes, removedBytes[sweepCount], 0.01)
		e.checkReplays()
	}
	require.Equal(t, removedBytes[0], removedBytes[1])
}
