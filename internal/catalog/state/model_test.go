package state

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/plan"
)

const modelRetention = 3 * 24 * time.Hour

// modelBatch is one committed batch. The model is a plain list of them.
type modelBatch struct {
	id catalog.BatchID
	catalog.BatchSummary
	time                   int64
	isRetracted, isExpired bool
	// isRetractedLate says that the lifetime of its key had ended before its retraction.
	isRetractedLate bool
}

// modelSnapshot is a full copy of the batches that were visible.
type modelSnapshot struct {
	catalog.Snapshot
	visible []*modelBatch
	// contained also has the retracted batches, whose extents the snapshot lists.
	contained []*modelBatch
	isPinned  bool
}

type model struct {
	*fixture
	random    *rand.Rand
	batches   []*modelBatch
	snapshots []*modelSnapshot
	// extents[writer] is the extent that the writer believes to be open, or 0.
	extents     []snapshot.ExtentID
	loadOffsets map[string]uint64
	// retractionCounts gives each file a new load ID after a retraction.
	retractionCounts [3]int
}

func (m *model) getLoadID(fileIndex int) string {
	return fmt.Sprintf("file%d-%d", fileIndex, m.retractionCounts[fileIndex])
}

func (m *model) countBatches(extent snapshot.ExtentID) (batchCount snapshot.Sequence) {
	for _, batch := range m.batches {
		if batch.id.Extent == extent {
			batchCount++
		}
	}
	return batchCount
}

func (m *model) drawBatch() catalog.BatchSummary {
	batch := catalog.BatchSummary{RecordCount: m.random.Uint64N(100), RawBytes: m.random.Uint64N(10_000)}
	if m.random.IntN(3) > 0 {
		batch.Identity = catalog.NewKeyIdentity(fmt.Sprint(m.random.IntN(300)), [16]byte{byte(m.random.IntN(2))})
	}
	return batch
}

// isRemembered lets a retracted batch keep its key as long as its extent, unless that had expired and was deleted before the retraction.
func (m *model) isRemembered(batch *modelBatch) bool {
	if m.now.Sub(time.UnixMicro(batch.time)) < catalog.KeyLifetime {
		return true
	}
	if !batch.isRetracted || m.machine.extents[batch.id.Extent] == nil {
		return false
	}
	if !batch.isRetractedLate {
		return true
	}
	// The model does not predict how far the sweep has come, so it reads the store in this one case.
	record := decodeIdentityRecord(m.store.Get((&identityCheck{table: m.table}).newIdentityKey(&batch.Identity)))
	return record != nil && record.batch == batch.id
}

// hasRetractedFingerprint reports whether the key of a batch is refused although isRemembered is false.
func (m *model) hasRetractedFingerprint(batch *modelBatch) bool {
	if !batch.isRetracted || m.machine.extents[batch.id.Extent] == nil {
		return false
	}
	if !slices.ContainsFunc(m.batches[slices.Index(m.batches, batch)+1:], func(later *modelBatch) bool { return later.Identity.Hash == batch.Identity.Hash }) {
		return true
	}
	// A later batch with the same key may have replaced the record before the sweep reached it.
	key, offset := locateFingerprint(batch.id)
	fingerprints := m.store.Get(key)
	return offset < len(fingerprints) && binary.LittleEndian.Uint64(fingerprints[offset:]) != 0
}

// predictOutcome classifies a batch with a key, or without an identity, that follows earlier in its group.
func (m *model) predictOutcome(batch catalog.BatchSummary, earlier []catalog.BatchSummary) (catalog.Outcome, catalog.BatchID) {
	if batch.Identity.Kind != catalog.ByKey {
		return catalog.New, catalog.BatchID{}
	}
	for _, original := range m.batches {
		if original.Identity.Hash == batch.Identity.Hash && m.isRemembered(original) {
			if original.Identity.Digest != batch.Identity.Digest || original.isRetracted {
				return catalog.Conflict, catalog.BatchID{}
			}
			return catalog.Duplicate, original.id
		}
	}
	if slices.ContainsFunc(earlier, func(other catalog.BatchSummary) bool { return other.Identity.Hash == batch.Identity.Hash }) {
		return catalog.Deferred, catalog.BatchID{}
	}
	for _, original := range m.batches {
		if original.Identity.Hash == batch.Identity.Hash && m.hasRetractedFingerprint(original) {
			return catalog.Conflict, catalog.BatchID{}
		}
	}
	return catalog.New, catalog.BatchID{}
}

func (m *model) writeGroup() {
	writer := m.random.IntN(len(m.workers))
	if m.extents[writer] == 0 {
		m.extents[writer] = m.openExtent(writer).Extent
	}
	extent := m.extents[writer]
	var batches []catalog.BatchSummary
	for range 1 + m.random.IntN(3) {
		batches = append(batches, m.drawBatch())
	}
	load := m.getLoadID(m.random.IntN(3))
	offset := m.loadOffsets[load]
	batches = append(batches, m.drawBatch())
	batches[len(batches)-1].Identity = newLoadIdentity(m.t, load, offset, offset+1)

	start := m.countBatches(extent)
	reply := m.commit(extent, start, batches...)
	if reply.Status != catalog.Committed {
		m.extents[writer] = 0
	}
	if reply.Status == catalog.Sealed {
		return
	}
	for index, batch := range batches {
		outcome, original := m.predictOutcome(batch, batches[:index])
		if reply.Status == catalog.Committed {
			require.Equal(m.t, catalog.New, outcome)
		} else {
			require.Equal(m.t, outcome, reply.CheckResults[index].Outcome)
			require.Equal(m.t, original, reply.CheckResults[index].Original)
		}
	}
	if reply.Status == catalog.Committed {
		for index, batch := range batches {
			id := catalog.BatchID{Extent: extent, Sequence: start + snapshot.Sequence(index)}
			m.batches = append(m.batches, &modelBatch{id: id, BatchSummary: batch, time: m.now.UnixMicro()})
		}
		m.loadOffsets[load]++
	}
	if m.random.IntN(3) == 0 {
		require.Equal(m.t, reply.Status == catalog.Committed, m.commit(extent, start, batches...).Status == catalog.Committed,
			"a retry changed the result")
	}
}

func (m *model) retract(command Command, matches func(*modelBatch) bool) {
	var expected catalog.Retraction
	for _, batch := range m.batches {
		if matches(batch) && !batch.isRetracted && !batch.isExpired {
			batch.isRetracted, batch.isRetractedLate = true, m.now.Sub(time.UnixMicro(batch.time)) >= catalog.KeyLifetime
			expected.BatchCount, expected.RecordCount = expected.BatchCount+1, expected.RecordCount+batch.RecordCount
		}
	}
	actual, err := GetValue[catalog.Retraction](m.apply(0, command))
	require.Contains(m.t, []errcode.Code{"", errcode.NotFound}, errcode.Get(err))
	require.Equal(m.t, expected, actual)
}

func (m *model) expireBatches() {
	newestTimes := map[snapshot.ExtentID]int64{}
	for _, batch := range m.batches {
		newestTimes[batch.id.Extent] = batch.time
	}
	for _, batch := range m.batches {
		batch.isExpired = batch.isExpired || m.now.Sub(time.UnixMicro(newestTimes[batch.id.Extent])) > modelRetention
	}
	run[any](m.fixture, &PurgeTable{Name: testTable})
	m.enforceRetention()
}

func (m *model) addSnapshot() {
	taken := &modelSnapshot{isPinned: m.random.IntN(10) == 0}
	if taken.isPinned {
		taken.Snapshot = run[catalog.Pin](m.fixture, &PinSnapshot{Name: fmt.Sprint(len(m.snapshots))}).Snapshot
	} else {
		taken.Snapshot = m.takeSnapshot()
	}
	for _, batch := range m.batches {
		if !batch.isExpired {
			if taken.contained = append(taken.contained, batch); !batch.isRetracted {
				taken.visible = append(taken.visible, batch)
			}
		}
	}
	m.snapshots = append(m.snapshots, taken)
	m.checkSnapshot(taken)
}

// checkSnapshot compares the snapshot with its copy. Every batch that the manifest lacks
// must have expired, and CheckWindow must refuse every query that would read it.
func (m *model) checkSnapshot(taken *modelSnapshot) {
	view := m.getView(taken.Snapshot)
	twinView, err := m.twin.machine.GetView(m.twin.store, testTable, taken.Snapshot)
	require.NoError(m.t, err)
	require.Equal(m.t, view, twinView)
	isPartial := !taken.isPinned && slices.ContainsFunc(taken.contained, func(batch *modelBatch) bool { return batch.isExpired })
	require.Equal(m.t, isPartial, view.CheckWindow(nil) != nil)

	expected, actual := map[catalog.BatchID]bool{}, map[catalog.BatchID]bool{}
	var expectedSize, actualSize batchSize
	for _, batch := range taken.visible {
		if batch.isExpired && !taken.isPinned {
			require.Equal(m.t, errcode.Expired, errcode.Get(view.CheckWindow(&plan.Window{Min: batch.time, Max: math.MaxInt64})))
			continue
		}
		expected[batch.id] = true
		expectedSize.RecordCount, expectedSize.RawBytes = expectedSize.RecordCount+batch.RecordCount, expectedSize.RawBytes+batch.RawBytes
	}
	for _, extent := range view.Manifest.Extents {
		actualSize.RecordCount, actualSize.RawBytes = actualSize.RecordCount+extent.RecordCount, actualSize.RawBytes+extent.RawBytes
		for _, batchRange := range extent.ListRanges() {
			for sequence := batchRange.Start; sequence < batchRange.End; sequence++ {
				actual[catalog.BatchID{Extent: extent.ID, Sequence: sequence}] = true
			}
		}
	}
	require.True(m.t, maps.Equal(expected, actual), "snapshot %d: expected batches %v, got %v", taken.ID, expected, actual)
	require.Equal(m.t, expectedSize, actualSize)
}

func (m *model) runStep() {
	switch draw := m.random.IntN(100); {
	case draw < 50:
		m.writeGroup()
	case draw < 62:
		m.addSnapshot()
	case draw < 72 && len(m.snapshots) > 0:
		m.checkSnapshot(m.snapshots[m.random.IntN(len(m.snapshots))])
	case draw < 76 && len(m.batches) > 0:
		retracted := m.batches[m.random.IntN(len(m.batches))]
		m.retract(&RetractBatch{Table: testTable, Batch: retracted.id}, func(batch *modelBatch) bool { return batch == retracted })
	case draw < 78:
		fileIndex := m.random.IntN(3)
		load := m.getLoadID(fileIndex)
		m.retract(&RetractLoad{Table: testTable, Load: load}, func(batch *modelBatch) bool {
			return batch.Identity.Load != nil && batch.Identity.Load.ID == load
		})
		m.retractionCounts[fileIndex]++
	case draw < 81:
		index := m.random.IntN(len(m.workers))
		m.workers[index] = m.register(index)
	case draw < 88:
		m.now = m.now.Add(time.Duration(m.random.IntN(30)) * time.Hour)
		m.expireBatches()
	case draw < 90 && len(m.snapshots) > 0:
		if index := m.random.IntN(len(m.snapshots)); m.snapshots[index].isPinned {
			run[any](m.fixture, &UnpinSnapshot{Name: fmt.Sprint(index)})
			m.snapshots[index].isPinned = false
		}
	case draw < 94:
		run[any](m.fixture, &Sweep{})
	default:
		m.twin.restart(m.t)
	}
}

// One replica runs without interruption, and its twin restarts at random. Both must agree with the model.
func TestRandomHistoriesMatchModel(t *testing.T) {
	const workerCount = 4
	for seed := range uint64(25) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			m := &model{
				fixture: newFixture(t, workerCount, new(newReplica(t))), random: rand.New(rand.NewPCG(seed, 0)),
				extents: make([]snapshot.ExtentID, workerCount), loadOffsets: map[string]uint64{},
			}
			run[any](m.fixture, &SetRetention{Table: testTable, Retention: modelRetention})
			for range 400 {
				m.runStep()
			}
			for _, taken := range m.snapshots {
				m.checkSnapshot(taken)
			}
			require.Equal(t, dumpStore(m.replica), dumpStore(*m.twin))
		})
	}
}

func dumpStore(r replica) map[string]string {
	r.machine.Flush(r.store)
	pairs := map[string]string{}
	for key, encoded := range r.store.Scan(nil, nil) {
		pairs[string(key)] = string(encoded)
	}
	return pairs
}
