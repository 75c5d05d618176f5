package state

import (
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
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

var (
	purgeOwnerNames   = []string{testTable, "other"}
	purgeRejectsNames = []string{testRejectsTable, "other_rejects"}
	purgeTableNames   = slices.Concat(purgeOwnerNames, purgeRejectsNames)
)

// purgeBatch is a committed batch of one record.
type purgeBatch struct {
	id    catalog.BatchID
	table schema.TableID
	// owner is 0 unless the batch is a reject.
	owner schema.TableID
	// time is catalog.NullTime for a record without one.
	time        int64
	isRetracted bool
}

// purgeQuery reads all of a table if windowStart is math.MinInt64.
type purgeQuery struct {
	snapshot    catalog.Snapshot
	tableName   string
	windowStart int64
}

type purgeAnswer struct {
	isExpired     bool
	table         schema.TableID
	retainedSince *int64
	batches       []catalog.BatchID
}

type purgeReceipt struct {
	query  purgeQuery
	answer purgeAnswer
	id     ReceiptID
}

// purgeModel records the answers of snapshots, and compares them with later ones.
type purgeModel struct {
	*fixture
	random        *rand.Rand
	batches       []*purgeBatch
	batchByID     map[catalog.BatchID]*purgeBatch
	extentByTable map[schema.TableID]snapshot.ExtentID
	refusedTimes  map[schema.TableID][]int64
	snapshots     []catalog.Snapshot
	receipts      []purgeReceipt
	// erasedTables has the tables that a PurgeTable with IsDropped has covered, and nameByTable the last name of every table.
	erasedTables map[schema.TableID]bool
	nameByTable  map[schema.TableID]string
	// repeatedCount and expiredCount count the outcomes of repeated queries that had an answer.
	repeatedCount, expiredCount int
}

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

// tryCommand applies a command that the state may refuse.
func (m *purgeModel) tryCommand(command Command) {
	err := m.apply(0, command).err
	require.Contains(m.t, []errcode.Code{"", errcode.NotFound, errcode.Conflict}, errcode.Get(err), "%T: %v", command, err)
	for name, t := range m.machine.tablesByName {
		m.nameByTable[t.getID()] = name
	}
}

func (m *purgeModel) ensureTable(name string, columns []schema.Column) schema.TableID {
	m.tryCommand(&CreateTable{Name: name, Columns: columns, IfNotExists: true})
	return m.machine.tablesByName[name].getID()
}

func (m *purgeModel) drawTime() int64 {
	return m.now.Add(-time.Duration(m.random.IntN(100)) * time.Hour).UnixMicro()
}

// commitBatch continues the table's extent if it can, and returns nil if the cutoff refuses the batch.
func (m *purgeModel) commitBatch(table schema.TableID, summary catalog.BatchSummary, recordTime int64) *purgeBatch {
	group := &catalog.Group{Batches: []catalog.BatchSummary{summary}, MinTime: recordTime, MaxTime: recordTime}
	if recordTime == catalog.NullTime {
		group.MinTime, group.MaxTime = math.MaxInt64, math.MinInt64
	}
	for {
		e := m.machine.extents[m.extentByTable[table]]
		if e == nil || !e.IsOpen || m.random.IntN(3) == 0 {
			m.table = table
			m.extentByTable[table] = m.openExtent(0).Extent
			continue
		}
		group.Extent, group.Start = e.ID, e.Totals.BatchCount
		switch run[[]*catalog.CommitReply](m.fixture, &CommitGroups{Groups: []*catalog.Group{group}})[0].Status {
		case catalog.Committed:
			batch := &purgeBatch{id: group.GetBatchID(0), table: table, time: recordTime}
			m.batches, m.batchByID[batch.id] = append(m.batches, batch), batch
			return batch
		case catalog.Rejected:
			return nil
		}
	}
}

// writeRecord stores a record of any age, or reports it as expired.
func (m *purgeModel) writeRecord() {
	name := drawElement(m.random, purgeOwnerNames...)
	table, recordTime := m.ensureTable(name, testColumns), drawElement(m.random, m.drawTime(), m.drawTime(), m.now.UnixMicro(), catalog.NullTime)
	if m.commitBatch(table, catalog.BatchSummary{RecordCount: 1}, recordTime) == nil {
		run[any](m.fixture, &RecordExpiredTime{Report: catalog.ExpiredTimeReport{Table: name, Time: recordTime}})
		m.refusedTimes[table] = append(m.refusedTimes[table], recordTime)
	}
}

func (m *purgeModel) writeReject() {
	name := drawElement(m.random, purgeOwnerNames...)
	owner := m.ensureTable(name, testColumns)
	rejects := m.commitBatch(m.ensureTable(schema.GetRejectsTableName(name), schema.RejectsColumns), newRejectsBatch(owner), m.now.UnixMicro())
	rejects.owner = owner
	require.NotNil(m.t, m.commitBatch(owner, catalog.BatchSummary{RecordCount: 1, Identity: catalog.Identity{Rejects: rejects.id}}, m.now.UnixMicro()))
}

func (m *purgeModel) runQuery(query purgeQuery) purgeAnswer {
	view, err := m.machine.GetView(m.store, query.tableName, query.snapshot)
	if err == nil {
		err = view.CheckWindow(&plan.Window{Min: query.windowStart, Max: math.MaxInt64})
	}
	if err != nil {
		require.Contains(m.t, []errcode.Code{errcode.Expired, errcode.NotFound}, errcode.Get(err))
		return purgeAnswer{isExpired: true}
	}
	answer := purgeAnswer{table: view.Table.Schema.ID, retainedSince: view.RetainedSince}
	for _, extent := range view.Manifest.Extents {
		require.NotNil(m.t, m.machine.extents[extent.ID], "the manifest has the deleted extent %d", extent.ID)
		for _, batchRange := range extent.ListRanges() {
			for sequence := batchRange.Start; sequence < batchRange.End; sequence++ {
				batch := m.batchByID[catalog.BatchID{Extent: extent.ID, Sequence: sequence}]
				isRetained := batch.time == catalog.NullTime || view.RetainedSince == nil || batch.time >= *view.RetainedSince
				if isRetained && query.isInWindow(batch.time) {
					answer.batches = append(answer.batches, batch.id)
				}
			}
		}
	}
	return answer
}

func (q purgeQuery) isInWindow(recordTime int64) bool {
	return q.windowStart == math.MinInt64 || recordTime != catalog.NullTime && recordTime >= q.windowStart
}

// addSnapshot queries every table on a new snapshot.
func (m *purgeModel) addSnapshot() {
	taken := m.takeSnapshot()
	m.snapshots = append(m.snapshots, taken)
	for _, t := range m.machine.listTables() {
		for _, windowStart := range []int64{math.MinInt64, m.drawTime(), m.drawTime()} {
			query := purgeQuery{snapshot: taken, tableName: t.getName(), windowStart: windowStart}
			answer := m.runQuery(query)
			if windowStart == math.MinInt64 {
				require.False(m.t, answer.isExpired, "%+v", query)
			} else if !answer.isExpired {
				m.checkWholePeriod(t, query, answer)
			}
			m.receipts = append(m.receipts, purgeReceipt{query: query, answer: answer, id: m.storeReceiptWithRows(t.getID(), taken)})
		}
	}
}

// checkWholePeriod requires that the answer for a period lacks no record that is expired, purged or refused.
func (m *purgeModel) checkWholePeriod(t *table, query purgeQuery, answer purgeAnswer) {
	var expected []catalog.BatchID
	for _, batch := range m.batches {
		if batch.table == t.getID() && !batch.isRetracted && query.isInWindow(batch.time) {
			expected = append(expected, batch.id)
		}
	}
	require.ElementsMatch(m.t, expected, answer.batches, "%+v", query)
	for _, refusedTime := range m.refusedTimes[t.getID()] {
		require.False(m.t, query.isInWindow(refusedTime), "%+v lacks a record at %d", query, refusedTime)
	}
}

// checkReceipts requires the same answer or an expiry, and the same answer where a pin promises it.
func (m *purgeModel) checkReceipts() {
	for _, receipt := range m.receipts {
		actual := m.runQuery(receipt.query)
		if !actual.isExpired {
			require.Equal(m.t, receipt.answer, actual, "%+v", receipt.query)
			m.repeatedCount++
		} else if !receipt.answer.isExpired {
			m.expiredCount++
			pinned := m.machine.findSnapshotPin(receipt.query.snapshot.ID)
			isListed := func(name string) bool {
				return name == receipt.query.tableName || name == m.nameByTable[receipt.answer.table]
			}
			require.True(m.t, pinned == nil || slices.ContainsFunc(pinned.PartialTables, isListed) || m.wasRenamed(receipt.answer.table), "%+v", receipt.query)
		}
	}
}

// wasRenamed reports whether a pin may list the table under a name that it no longer has.
func (m *purgeModel) wasRenamed(table schema.TableID) bool {
	names := m.machine.readNameHistory(m.store)[table]
	return slices.ContainsFunc(names, func(name tableName) bool { return name.Name != names[0].Name })
}

func (m *purgeModel) eraseDroppedTables() {
	name := drawElement(m.random, purgeTableNames...)
	m.tryCommand(&PurgeTable{Name: name, IsDropped: true})
	for id, lastName := range m.nameByTable {
		if t := m.machine.tables[id]; lastName == name && (t == nil || t.IsDropped) {
			m.erasedTables[id] = true
		}
	}
	for _, batch := range m.batches {
		batch.isRetracted = batch.isRetracted || m.erasedTables[batch.owner] && m.isStored(batch)
	}
	m.checkErasures()
}

func (m *purgeModel) isStored(batch *purgeBatch) bool {
	e := m.machine.extents[batch.id.Extent]
	return e != nil && (e.ExpiredAt == 0 || e.findRetraction(batch.id.Sequence) != nil)
}

// checkErasures requires that no record or reject of an erased table remains, and no row of them in a receipt.
func (m *purgeModel) checkErasures() {
	isErased := func(batch *purgeBatch) bool { return m.erasedTables[batch.table] || m.erasedTables[batch.owner] }
	for _, batch := range m.batches {
		if e := m.machine.extents[batch.id.Extent]; e != nil && e.ExpiredAt == 0 && isErased(batch) {
			require.NotNil(m.t, e.findRetraction(batch.id.Sequence), "batch %s is not erased", batch.id)
			isShared := func(other *purgeBatch) bool { return other.id.Extent == e.ID && !isErased(other) }
			require.True(m.t, slices.ContainsFunc(m.batches, isShared), "extent %d has only erased batches", e.ID)
		}
	}
	erasedReceipts := m.listErasedReceipts()
	for _, receipt := range m.receipts {
		isListed := slices.Contains(erasedReceipts, receipt.id)
		if slices.ContainsFunc(receipt.answer.batches, func(id catalog.BatchID) bool { return isErased(m.batchByID[id]) }) {
			require.True(m.t, isListed || len(m.machine.pins) > 0, "the receipt of %+v keeps its rows", receipt.query)
		} else if slices.Contains(purgeOwnerNames, receipt.query.tableName) && !receipt.answer.isExpired && !m.erasedTables[receipt.answer.table] {
			require.False(m.t, isListed, "the receipt of %+v loses its rows", receipt.query)
		}
	}
}

func (m *purgeModel) checkReplicaCounts() {
	for _, batch := range m.batches {
		if rejects, owner := m.machine.tables[batch.table], m.machine.tables[batch.owner]; rejects != nil && owner != nil && !rejects.isPurged() && !owner.isPurged() {
			require.GreaterOrEqual(m.t, rejects.getReplicaCount(), owner.getReplicaCount(), "reject %s", batch.id)
		}
	}
}

func (m *purgeModel) undropTable() {
	names := drawElement(m.random, purgeOwnerNames, purgeRejectsNames)
	m.tryCommand(&UndropTable{Name: drawElement(m.random, names...), NewName: drawElement(m.random, "", names[0], names[1])})
}

func (m *purgeModel) changePin() {
	name := fmt.Sprint("pin", m.random.IntN(3))
	if len(m.snapshots) == 0 || m.random.IntN(3) > 0 {
		m.tryCommand(&UnpinSnapshot{Name: name})
		return
	}
	m.tryCommand(&PinSnapshot{Name: name, Snapshot: drawElement(m.random, drawElement(m.random, m.snapshots...), m.snapshots[len(m.snapshots)-1]).ID})
}

func (m *purgeModel) changeTime() {
	switch draw := m.random.IntN(10); {
	case draw == 0:
		run[any](m.fixture, &RecordTime{IsConfirmed: m.random.IntN(3) > 0})
	case draw == 1:
		m.tryCommand(&PurgeDueData{Table: drawElement(m.random, slices.Sorted(maps.Keys(m.nameByTable))...), IsEarly: true})
	case draw < 6: // A step up to maxTimeStep continues the cutoff's period.
		for range 12 {
			m.now = m.now.Add(maxTimeStep)
			run[any](m.fixture, &RecordTime{IsConfirmed: true})
		}
	default:
		m.now = m.now.Add(time.Duration(m.random.IntN(30)) * time.Hour)
	}
	m.enforceRetention()
}

func (m *purgeModel) runStep() {
	name := drawElement(m.random, purgeTableNames...)
	switch draw := m.random.IntN(100); {
	case draw < 15:
		m.writeRecord()
	case draw < 30:
		m.writeReject()
	case draw < 40:
		m.addSnapshot()
	case draw < 48:
		m.tryCommand(&SetRetention{Table: name, Retention: drawElement(m.random, 0, time.Hour, 20*time.Hour, 60*time.Hour)})
	case draw < 56:
		m.tryCommand(&DropTable{Name: name})
	case draw < 62:
		m.undropTable()
	case draw < 70:
		m.changePin()
	case draw < 74:
		m.tryCommand(&PurgeTable{Name: name})
	case draw < 80:
		m.eraseDroppedTables()
	case draw < 83:
		m.tryCommand(&SetReplicaCount{Table: drawElement(m.random, purgeOwnerNames...), ReplicaCount: 2 + m.random.IntN(2)})
	case draw < 95:
		m.changeTime()
	case draw < 97:
		m.twin.restart(m.t)
	default:
		m.checkReceipts()
	}
	m.checkReplicaCounts()
}

func TestSnapshotsAreUnchangedOrExpiredUnderRandomPurges(t *testing.T) {
	var repeatedCount, expiredCount int
	for seed := range uint64(shorttest.ReduceCount(60)) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			m := &purgeModel{
				fixture: newFixture(t, 3, new(newReplica(t))), random: rand.New(rand.NewPCG(seed, 0)),
				batchByID: map[catalog.BatchID]*purgeBatch{}, extentByTable: map[schema.TableID]snapshot.ExtentID{},
				refusedTimes: map[schema.TableID][]int64{}, erasedTables: map[schema.TableID]bool{}, nameByTable: map[schema.TableID]string{},
			}
			m.ensureTable(testTable, testColumns)
			for range 200 {
				m.runStep()
			}
			m.checkReceipts()
			for len(m.machine.pins) > 0 {
				run[any](m.fixture, &UnpinSnapshot{Name: m.machine.pins[0].Name})
			}
			m.enforceRetention()
			m.checkReceipts()
			m.checkErasures()
			require.Equal(t, dumpStore(m.replica), dumpStore(*m.twin))
			repeatedCount, expiredCount = repeatedCount+m.repeatedCount, expiredCount+m.expiredCount
		})
	}
	t.Logf("%d answers were repeated, and %d had expired", repeatedCount, expiredCount)
	require.Positive(t, min(repeatedCount, expiredCount))
}
