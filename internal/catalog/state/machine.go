// Package state is the catalog's deterministic state machine. It owns no socket, disk or clock.
//
// Tables, workers, extents and pins live in memory, and Flush writes the changed ones. Whatever
// grows with batches or queries (keys, loads, history, snapshots, receipts) lives only in the
// key-value store, so memory and restart time grow with extents alone.
//
// A commit checks the identity of each batch:
//
//   - A key is new if the table does not remember it, and a duplicate if the digest of its request or of its records is equal.
//   - A content digest is new if the table does not remember it, or only in other shards than the one that the request names.
//   - A producer's sequence number is new if it is the next one, a duplicate if it is an earlier one with an equal digest, and a retryable
//     gap if it is a later one.
//   - A load range is new if the load is at its start and its conditions hold, and a duplicate if the load is at its end.
//
// Any other batch is a conflict. A duplicate returns the original batch ID and record count.
package state

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus/logposition"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// The versions of the stored state and of commands. From version 2 on, every record is a valid record
// of the next version: a field that a version adds has the earlier meaning at its zero value.
const (
	version2      = 2 // Release 0.2.0.
	version3      = 3 // Release 0.3.0.
	version4      = 4 // Release 0.4.0.
	version5      = 5 // Release 0.5.0.
	formatVersion = version5
)

// header is the machine's counters. Each field needs an entry in policiesByHeaderField.
type header struct {
	Version  int              `cbor:"1,keyasint"`
	Revision catalog.Revision `cbor:"2,keyasint"`
	// SchemaRevision is the revision of the last change to any table.
	SchemaRevision catalog.Revision  `cbor:"3,keyasint"`
	NextTable      schema.TableID    `cbor:"4,keyasint"`
	NextExtent     snapshot.ExtentID `cbor:"5,keyasint"`
	// An unknown extent below MinExtent may have been lost with the end of the log, so workers keep it.
	MinExtent snapshot.ExtentID `cbor:"6,keyasint"`
	// Time is the catalog time in microseconds since the Unix epoch, or 0 before the first StartEpoch.
	Time int64 `cbor:"20,keyasint,omitempty"`
	// HasConfirmedTime is set while a majority of the clocks agrees. Nothing expires without it.
	HasConfirmedTime bool `cbor:"21,keyasint,omitempty"`
	// FirstEpoch is the revision at which the first epoch started. Release 0.1.0 took the snapshots before it.
	FirstEpoch catalog.Revision `cbor:"23,keyasint,omitempty"`
	// LastEpoch is the revision at which the latest epoch started. No commit has been lost since.
	LastEpoch catalog.Revision `cbor:"300,keyasint,omitempty"`
	// LastEntry is the log entry of the last command since version 5, without its generation. termPrefix has the earlier terms.
	LastEntry logposition.Position `cbor:"301,keyasint,omitzero"`
	// IDOffset is the distance from an epoch's time to its first ID.
	IDOffset    int64  `cbor:"22,keyasint,omitempty"`
	SweepCursor []byte `cbor:"7,keyasint,omitempty"`
	// LastSnapshot is at least the revision of the latest snapshot.
	LastSnapshot catalog.Revision `cbor:"14,keyasint,omitempty"`
	// RestoreAttempt is nonzero from BeginRestore until FinishRestore.
	RestoreAttempt RestoreAttempt `cbor:"30,keyasint,omitempty"`
	// RestoredExtentEnd is NextExtent as of the last FinishRestore since version 3. Workers may hold copies of failed attempts below it.
	RestoredExtentEnd snapshot.ExtentID `cbor:"31,keyasint,omitempty"`
	// RestoreToken and FailedRestoreTokens are the catalog.RestoreTokens of RestoreAttempt.
	RestoreToken        snapshot.Token   `cbor:"80,keyasint,omitempty"`
	FailedRestoreTokens []snapshot.Token `cbor:"81,keyasint,omitempty"`
	// Restores has those of the backup's source, and then the last FinishRestore. It omits those before version 5.
	Restores []catalog.RestoreTimes `cbor:"510,keyasint,omitempty"`
	// RestoreStep is the last step of RestoreAttempt that has been applied.
	RestoreStep RestoreStep `cbor:"180,keyasint,omitempty"`
	// HasOwnRecords is set during a restore unless an attempt of a release before 0.5.0 has replaced this cluster's receipts and Kafka group.
	HasOwnRecords bool `cbor:"181,keyasint,omitempty"`
	// HasBegunComparisons is set by the first command of version 4.
	HasBegunComparisons bool `cbor:"82,keyasint,omitempty"`
	// The next two fields serve restore_version3.go. Key 32 is reserved.
	Version3RequiresMarkers bool   `cbor:"33,keyasint,omitempty"`
	Version3LostRestoreID   uint64 `cbor:"34,keyasint,omitempty"`
	// HadNoLegacyIDOffset means that a StartEpoch of version 3 has changed IDOffset from 0, so release 0.2.0 had finished no restore.
	HadNoLegacyIDOffset bool `cbor:"35,keyasint,omitempty"`
	// ColumnsSkippedAt is MinExtent as of the last time that the tables skipped the IDs of lost columns.
	ColumnsSkippedAt snapshot.ExtentID `cbor:"55,keyasint,omitempty"`
	// LegacySchemaRevision is SchemaRevision as a release before 0.3.0 left it. Those did not record when they added a column.
	LegacySchemaRevision catalog.Revision `cbor:"60,keyasint,omitempty"`
	// LegacyRetractionsIndexedAt is LegacySchemaRevision as of the last time that the retracted loads of those releases were listed.
	LegacyRetractionsIndexedAt catalog.Revision `cbor:"61,keyasint,omitempty"`
	// RebalanceRequest is the revision of the RequestRebalance that awaits its plan, or 0.
	RebalanceRequest catalog.Revision `cbor:"120,keyasint,omitempty"`
	// AbandonedMoveCount counts the moves that were given up since the last RequestRebalance.
	AbandonedMoveCount int `cbor:"122,keyasint,omitempty"`
	// RebalanceLacksSpace is the MoveExtents.LacksSpace of the last RequestRebalance.
	RebalanceLacksSpace bool `cbor:"123,keyasint,omitempty"`
	// HasUpgradedTables is set by maybeUpgradeTables.
	HasUpgradedTables bool `cbor:"90,keyasint,omitempty"`
	// ConfirmedNames has, by table name, the first snapshot that catalog.ConfirmNames covers. The empty name stands for all others.
	ConfirmedNames map[string]catalog.Revision `cbor:"91,keyasint,omitempty"`
	// HasRefusals is set by the first catalog.Refusal. Until then, no commit looks for one.
	HasRefusals bool `cbor:"140,keyasint,omitempty"`
	// HasQuarantinedTimes is set by maybeBoundQuarantinedTimes.
	HasQuarantinedTimes bool `cbor:"430,keyasint,omitempty"`
	// TimeSteps has at least the steps of the catalog time within the last catalog.UndoPeriod of uptime, oldest first.
	TimeSteps []timeStep `cbor:"40,keyasint,omitempty"`
}

// Machine implements consensus.StateMachine. Restore must be called first.
// Only GetRoster and GetTime are safe for concurrent use.
type Machine struct {
	memory
	roster        atomic.Pointer[snapshot.Roster]
	publishedTime atomic.Int64
	// copySizes and copyRefusals are the arguments of SetCopySizes. They only guide the leader.
	copySizes    catalog.CopySizes
	copyRefusals CopyRefusals
	entry        logEntry
}

// memory is what Restore rebuilds.
type memory struct {
	header
	// tables includes the dropped tables that are restorable or still have extents; tablesByName does not.
	tables        map[schema.TableID]*table
	tablesByName  map[string]*table
	workers       []*worker // Indexed by ID.
	workersByName map[string]*worker
	extents       map[snapshot.ExtentID]*extent
	// pins is sorted by CreatedAt.
	pins []*pin

	// unflushed maps the key of each changed record to the record, or to nil if it was deleted.
	unflushed map[string]any
	// compactable holds the tables with removed extents in their entries, during one command.
	compactable   map[*table]bool
	isRosterStale bool

	// topology, unsweptKeyCount, blockedPlanCounts and each table's writeLoad only guide the leader.
	// They may differ between members, so no stored record depends on them.
	topology        *placement.Topology
	unsweptKeyCount int
	// blockedPlanCounts counts, by extent, the repair plans that have found its move blocked since the last RequestRebalance.
	blockedPlanCounts map[snapshot.ExtentID]int
}

// transaction is the context of one command. The command runs at Machine.Revision.
type transaction struct {
	*Machine
	store kv.Writer
	// now is the catalog time, in microseconds since the Unix epoch.
	now int64
	// version is Proposal.Version. A command must have the effect that it had in the release that proposed it.
	version int
}

// Restore implements consensus.StateMachine.
func (m *Machine) Restore(store kv.Reader) error {
	m.memory = memory{
		header:        header{Version: formatVersion, NextTable: 1, NextExtent: 1},
		tables:        map[schema.TableID]*table{},
		tablesByName:  map[string]*table{},
		workersByName: map[string]*worker{},
		extents:       map[snapshot.ExtentID]*extent{},
		unflushed:     map[string]any{},
		compactable:   map[*table]bool{},
		topology:      new(placement.Topology),

		blockedPlanCounts: map[snapshot.ExtentID]int{},
	}
	if err := restoreRecords(store, headerPrefix, func(stored *header) { m.header = *stored }); err != nil {
		return err
	}
	if m.Version != formatVersion {
		return fmt.Errorf("catalog state has format version %d; this release reads version %d", m.Version, formatVersion)
	}
	if err := restoreRecords(store, tablePrefix, m.addTable); err != nil {
		return err
	}
	if err := restoreRecords(store, workerPrefix, m.addWorker); err != nil {
		return err
	}
	if err := restoreRecords(store, extentPrefix, m.restoreExtent); err != nil {
		return err
	}
	m.restoreOpenChunks(store)
	m.publishRoster()
	m.publishedTime.Store(m.Time)
	return restoreRecords(store, pinPrefix, func(stored *pin) { m.pins = append(m.pins, stored) })
}

func restoreRecords[Record any](store kv.Reader, prefix keyPrefix, add func(*Record)) error {
	for key, encoded := range kv.ScanPrefix(store, newKey(prefix)) {
		record := new(Record)
		if err := wire.Unmarshal(encoded, record); err != nil {
			return fmt.Errorf("catalog record %x: %w", key, err)
		}
		add(record)
	}
	return nil
}

// Flush implements consensus.StateMachine.
func (m *Machine) Flush(store kv.Writer) {
	store.Put(newKey(headerPrefix), wire.Marshal(&m.header))
	for key, record := range m.unflushed {
		switch record := record.(type) {
		case nil:
			store.Delete([]byte(key))
		case *historyChunk:
			store.Put([]byte(key), record.encode())
		default:
			store.Put([]byte(key), wire.Marshal(record))
		}
	}
	clear(m.unflushed)
}

// Apply implements consensus.StateMachine. It takes an encoded Proposal and returns a Result.
func (m *Machine) Apply(store kv.Writer, encoded []byte) any {
	proposal, err := decodeProposal(encoded)
	if err != nil {
		// Skipping a command that other members apply would make the replicas diverge.
		panic(err)
	}
	m.Revision++
	m.unsweptKeyCount++
	tx := &transaction{Machine: m, store: store, version: proposal.Version}
	tx.recordEntry()
	tx.advanceTime(proposal.Time.UnixMicro())
	tx.maybeSkipLostColumnIDs()
	tx.maybeUpgradeTables()
	tx.maybeBoundQuarantinedTimes()
	tx.maybeBeginComparisons()
	result := tx.applyOnce(proposal)
	if tx.version < version3 {
		m.LegacySchemaRevision = m.SchemaRevision
	}
	m.compactTables()
	if m.isRosterStale {
		m.publishRoster()
	}
	return result
}

// StartGeneration implements consensus.StateMachine. Every worker must register again.
func (m *Machine) StartGeneration(store kv.Writer, firstID uint64) {
	// firstID does not fit a table ID. The lost commands cannot plausibly have created this many tables.
	const skippedTableCount = 1 << 20
	firstID = m.getFirstRecoveredID(firstID)
	m.Revision = catalog.Revision(firstID)
	m.SchemaRevision = m.Revision
	m.NextTable += skippedTableCount
	tx := &transaction{Machine: m, store: store, version: formatVersion}
	tx.endTerm() // The new generation may issue the same term.
	tx.skipExtentsBelow(snapshot.ExtentID(firstID))
	for _, w := range m.workers {
		tx.skipEmptyExtents(w)
		tx.sealExtentsOf(w)
		w.Incarnation = 0
		m.announceAllExtents(w)
	}
	m.compactTables()
}

// GetRevision returns the revision of the last applied command.
func (m *Machine) GetRevision() catalog.Revision { return m.Revision }

// skipExtentsBelow handles extent IDs that were issued by commands this catalog has lost.
func (tx *transaction) skipExtentsBelow(id snapshot.ExtentID) {
	if id > tx.NextExtent {
		tx.raiseMinExtent(id)
		tx.NextExtent = id
	}
}

// hasElapsed reports whether duration lies between start and now, both in microseconds.
func hasElapsed(duration time.Duration, start, now int64) bool {
	return start <= now-duration.Microseconds()
}
