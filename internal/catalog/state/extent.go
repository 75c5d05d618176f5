package state

import (
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// totals sums the committed batches of an extent, retracted ones included.
type totals struct {
	_                     struct{} `cbor:",toarray"`
	BatchCount            snapshot.Sequence
	RecordCount, RawBytes uint64
	MinTime, MaxTime      int64
}

type extentCopy struct {
	_      struct{} `cbor:",toarray"`
	Worker snapshot.WorkerID
	// IncompleteSince is the revision at which the copy became incomplete, or 0 if it is complete.
	IncompleteSince catalog.Revision
}

// extent is the catalog's record of one extent.
//
// An open extent has two or three complete copies on workers that are neither down nor draining, and the
// incarnations of those workers and of Writer are older than it. A sealed extent has at least
// one batch and two copies.
type extent struct {
	ID       snapshot.ExtentID `cbor:"1,keyasint"`
	Table    schema.TableID    `cbor:"2,keyasint"`
	Shard    string            `cbor:"3,keyasint"`
	Writer   snapshot.WorkerID `cbor:"4,keyasint"`
	IsStripe bool              `cbor:"5,keyasint,omitempty"`
	IsOpen   bool              `cbor:"6,keyasint,omitempty"`
	Copies   []extentCopy      `cbor:"7,keyasint"`
	Totals   totals            `cbor:"8,keyasint"`
	// FirstCommit is the revision of the first commit, and ChangedAt that of the last commit, retraction or expiry.
	FirstCommit catalog.Revision `cbor:"9,keyasint,omitempty"`
	ChangedAt   catalog.Revision `cbor:"10,keyasint,omitempty"`
	// Time is the time of the last commit, or of the opening before that.
	Time int64 `cbor:"11,keyasint"`
	// HiddenBatches holds the batches of replacement loads, of early ranges and of rejects, until they are
	// revealed and move to the store. None is hidden and retracted in the same snapshot.
	HiddenBatches []hiddenBatch `cbor:"30,keyasint,omitempty"`
	// Retractions is sorted by sequence, and its spans are disjoint.
	Retractions []retraction `cbor:"12,keyasint,omitempty"`
	// ExpiredAt and PurgeTime are the revision and the time of the purge, or 0 before it.
	ExpiredAt catalog.Revision `cbor:"13,keyasint,omitempty"`
	PurgeTime int64            `cbor:"20,keyasint,omitempty"`
	// Token is snapshot.NoToken if a release before 0.4.0 opened the extent, until a restore or a confirmation.
	Token snapshot.Token `cbor:"80,keyasint,omitempty"`
	// Comparison is nil unless release 0.1.0 wrote the extent, and no restore has replaced its copies since.
	Comparison *comparison `cbor:"81,keyasint,omitempty"`
	// ConfirmedAt is the revision at which a comparison last gave the extent its token, or 0.
	ConfirmedAt catalog.Revision `cbor:"82,keyasint,omitempty"`
	// Copyset is where the copies belong. It is empty if a release before 0.4.0 opened the extent, until a rebalance.
	Copyset placement.Copyset `cbor:"120,keyasint,omitempty"`
	// IsMoving is set from the rebalance that has chosen Copyset until the copies are there. It only serves to report the progress.
	IsMoving bool `cbor:"121,keyasint,omitempty"`
	// Removal is the last decision to delete copies, unless the copies have changed otherwise since.
	Removal *removal `cbor:"280,keyasint,omitempty"`

	// openChunk holds the latest commits of an open extent, and is nil if the store has them all.
	openChunk *historyChunk
	// previous, if not nil, was the published version from previousAt until ChangedAt.
	previous   *snapshot.Extent
	previousAt catalog.Revision
}

// getToken returns the token that a copy must have. An extent whose confirmation was withdrawn has none.
func (e *extent) getToken() snapshot.Token {
	if e.isUnconfirmed() {
		return snapshot.NoToken
	}
	return e.Token
}

func (e *extent) findCopy(worker snapshot.WorkerID) *extentCopy {
	if index := slices.IndexFunc(e.Copies, func(held extentCopy) bool { return held.Worker == worker }); index >= 0 {
		return &e.Copies[index]
	}
	return nil
}

// toPlacement reuses buffer for the copies. It leaves out what only a plan needs; see describeForPlan.
func (e *extent) toPlacement(buffer []placement.Copy) placement.Extent {
	buffer = buffer[:0]
	for _, held := range e.Copies {
		buffer = append(buffer, placement.Copy{Worker: held.Worker, IsIncomplete: held.IncompleteSince != 0})
	}
	return placement.Extent{Copies: buffer, Copyset: e.Copyset, IsOpen: e.IsOpen, IsStripe: e.IsStripe}
}

func (m *Machine) restoreExtent(e *extent) {
	m.addExtent(e)
	if e.ExpiredAt == 0 {
		m.tables[e.Table].writeLoad.AddRecords(e.Writer, e.Totals.RecordCount, time.UnixMicro(e.Time))
	}
}

// addExtent requires e.ID to be above that of every other extent.
func (m *Machine) addExtent(e *extent) {
	t := m.tables[e.Table]
	m.extents[e.ID] = e
	t.entries = append(t.entries, entry{id: e.ID, extent: e})
	t.publishExtent(e)
	m.attachExtent(e)
}

func (m *Machine) saveExtent(e *extent) { m.unflushed[string(newKey(extentPrefix, uint64(e.ID)))] = e }

// attachExtent adds e to the indexes that depend on its copies and on IsOpen.
func (m *Machine) attachExtent(e *extent) {
	m.topology.AddExtent(e.toPlacement(nil))
	for _, held := range e.Copies {
		m.workers[held.Worker].held[e.ID] = e
		if e.IsOpen {
			m.workers[held.Worker].open[e.ID] = e
		}
	}
	if e.IsOpen {
		m.workers[e.Writer].open[e.ID] = e
	}
}

// detachExtent undoes attachExtent, and tells the workers with a copy that their assignments change.
func (m *Machine) detachExtent(e *extent) {
	m.topology.RemoveExtent(e.toPlacement(nil))
	for _, held := range e.Copies {
		delete(m.workers[held.Worker].held, e.ID)
		delete(m.workers[held.Worker].open, e.ID)
	}
	delete(m.workers[e.Writer].open, e.ID)
	m.announceExtent(e)
}

// changeCopies runs change, which may modify e.Copies and e.IsOpen.
func (m *Machine) changeCopies(e *extent, change func()) {
	m.detachExtent(e)
	e.Removal = nil
	change()
	e.IsMoving = e.IsMoving && !m.isOnCopyset(e)
	m.attachExtent(e)
	m.announceExtent(e)
	m.saveExtent(e)
	m.tables[e.Table].publishReplicas(e)
}

// removeExtent forgets e, so that workers delete their copies. compactTables must follow.
func (m *Machine) removeExtent(e *extent) {
	m.detachExtent(e)
	e.IsOpen = false
	delete(m.extents, e.ID)
	m.unflushed[string(newKey(extentPrefix, uint64(e.ID)))] = nil
	m.compactable[m.tables[e.Table]] = true
}

func (m *Machine) compactTables() {
	for t := range m.compactable {
		t.entries = slices.DeleteFunc(t.entries, func(listed entry) bool { return listed.published == nil && m.extents[listed.id] == nil })
		m.saveTable(t)
	}
	clear(m.compactable)
}

// sealExtent ends e, which may be nil, at its committed length. An empty extent is removed.
func (tx *transaction) sealExtent(e *extent) {
	switch {
	case e == nil || !e.IsOpen:
	case e.Totals.BatchCount == 0:
		tx.removeExtent(e)
	default:
		tx.closeChunk(e)
		tx.changeCopies(e, func() { e.IsOpen = false })
	}
}

// SealExtents returns the final batch count of each extent as a []snapshot.Sequence; 0 if it is unknown.
type SealExtents struct {
	Extents []snapshot.ExtentID `cbor:"1,keyasint"`
}

func (c *SealExtents) apply(tx *transaction) (any, error) {
	batchCounts := make([]snapshot.Sequence, len(c.Extents))
	for index, id := range c.Extents {
		if e := tx.extents[id]; e != nil {
			batchCounts[index] = e.Totals.BatchCount
			tx.sealExtent(e)
		}
	}
	return batchCounts, nil
}
