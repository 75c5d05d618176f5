package state

import (
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

type worker struct {
	ID      snapshot.WorkerID `cbor:"1,keyasint"`
	Peer    rpc.Peer          `cbor:"2,keyasint"`
	HTTPURL string            `cbor:"3,keyasint"`
	Zone    string            `cbor:"4,keyasint"`
	// Incarnation is the revision of the current process's registration.
	Incarnation catalog.Revision `cbor:"5,keyasint"`
	// AssignmentRevision is the revision of the last change that the worker must act on.
	AssignmentRevision catalog.Revision `cbor:"6,keyasint"`
	IsDown             bool             `cbor:"7,keyasint,omitempty"`
	IsDiskFull         bool             `cbor:"8,keyasint,omitempty"`
	IsDraining         bool             `cbor:"9,keyasint,omitempty"`
	// IsRemoved implies IsDown, until another process of the worker registers.
	IsRemoved bool `cbor:"10,keyasint,omitempty"`
	// UnverifiedEnd is above the extents whose copies the current process has not read yet. They may have been damaged before it started.
	UnverifiedEnd snapshot.ExtentID `cbor:"11,keyasint,omitempty"`
	// ProcessID identifies the process that registered last.
	ProcessID catalog.RequestID `cbor:"20,keyasint,omitempty"`
	// PreviousAddress is the address that the worker had before the current one.
	PreviousAddress string `cbor:"21,keyasint,omitempty"`
	// AssignmentTime is the catalog time of the command at AssignmentRevision, or 0 if a release before 0.3.0 applied it.
	AssignmentTime int64 `cbor:"22,keyasint,omitempty"`
	// Version3LeftoverEnd serves restore_version3.go. Keys 24 and 25 are reserved: stored records may have them.
	Version3LeftoverEnd snapshot.ExtentID `cbor:"23,keyasint,omitempty"`
	// Copyset is the one that the worker's new extents get. It is empty until the leader has recorded it.
	Copyset placement.Copyset `cbor:"120,keyasint,omitempty"`
	// LivenessChangedAt is the revision at which SetWorkerHealth last changed IsDown.
	LivenessChangedAt catalog.Revision `cbor:"360,keyasint,omitempty"`

	// held is the extents with a copy on this worker, and open the open ones that it holds or writes.
	held, open map[snapshot.ExtentID]*extent
	// changes lists every change to the worker's assignments after changesStart, oldest first.
	changes      []assignmentChange
	changesStart catalog.ChangeID
}

func (m *Machine) addWorker(w *worker) {
	w.held, w.open = map[snapshot.ExtentID]*extent{}, map[snapshot.ExtentID]*extent{}
	w.changesStart = w.getLastChange()
	m.workers = append(m.workers, w)
	m.workersByName[w.Peer.Name] = w
	m.topology.SetWorker(w.ID, w.toPlacement())
	m.topology.SetCopyset(w.ID, w.Copyset)
}

func (w *worker) toPlacement() placement.Worker {
	return placement.Worker{Zone: w.Zone, IsDown: w.IsDown, IsDraining: w.IsDraining, IsDiskFull: w.IsDiskFull, IsRemoved: w.IsRemoved}
}

// resetVerification marks every copy of the worker as unverified.
func (w *worker) resetVerification() {
	for id := range w.held {
		w.UnverifiedEnd = max(w.UnverifiedEnd, id+1)
	}
}

func (w *worker) hasVerified(e *extent) bool { return e.ID >= w.UnverifiedEnd }

func (m *Machine) saveWorker(w *worker) {
	m.unflushed[string(newKey(workerPrefix, uint64(w.ID)))] = w
	m.topology.SetWorker(w.ID, w.toPlacement())
}

func (m *Machine) findWorker(name string) (*worker, error) {
	if w := m.workersByName[name]; w != nil && !w.IsRemoved {
		return w, nil
	}
	return nil, errcode.New(errcode.NotFound, "worker %q does not exist", name)
}

// findIncarnation returns the worker if incarnation is its current one.
func (m *Machine) findIncarnation(incarnation catalog.Incarnation) (*worker, error) {
	if incarnation.Revision > m.Revision {
		return nil, errcode.New(errcode.CatalogUnavailable, "coordinator is at revision %d, before the registration at %d",
			m.Revision, incarnation.Revision)
	}
	if int(incarnation.Worker) >= len(m.workers) || m.workers[incarnation.Worker].Incarnation != incarnation.Revision {
		return nil, errcode.New(errcode.ShardUnavailable, "incarnation %d of worker %d is not current",
			incarnation.Revision, incarnation.Worker)
	}
	return m.workers[incarnation.Worker], nil
}

// GetRoster returns the workers. It never returns nil.
func (m *Machine) GetRoster() *snapshot.Roster {
	if roster := m.roster.Load(); roster != nil {
		return roster
	}
	return &snapshot.Roster{}
}

// publishRoster keeps a later roster while a restored state catches up, because running queries index it by their workers.
func (m *Machine) publishRoster() {
	if m.GetRoster().Version > uint64(m.Revision) {
		m.isRosterStale = true
		return
	}
	roster := &snapshot.Roster{Version: uint64(m.Revision), Workers: make([]snapshot.Worker, len(m.workers))}
	for id, w := range m.workers {
		roster.Workers[id] = snapshot.Worker{Peer: w.Peer, Zone: w.Zone, Down: w.IsDown}
	}
	m.roster.Store(roster)
	m.isRosterStale = false
}

func (tx *transaction) sealExtentsOf(w *worker) {
	for _, id := range slices.Sorted(maps.Keys(w.open)) {
		tx.sealExtent(tx.extents[id])
	}
}

// RegisterWorker starts an incarnation, and returns the catalog.Incarnation.
type RegisterWorker struct {
	Registration catalog.Registration `cbor:"1,keyasint"`
	MaxExtent    snapshot.ExtentID    `cbor:"2,keyasint,omitempty"`
	// MaxID is an ID that the worker has seen, and that lost commands may have issued.
	MaxID uint64 `cbor:"3,keyasint,omitempty"`
	// The remaining fields are set only in the logged commands of release 0.3.0.
	Version3LostRestoreID uint64 `cbor:"4,keyasint,omitempty"`
	Version3IsRepeated    bool   `cbor:"5,keyasint,omitempty"`
}

func (c *RegisterWorker) apply(tx *transaction) (any, error) {
	peer := c.Registration.Peer
	w := tx.workersByName[peer.Name]
	if w == nil {
		if err := catalog.CheckName("worker", peer.Name); err != nil {
			return nil, err
		}
		if len(tx.workers) >= catalog.MaxWorkerCount {
			return nil, errcode.New(errcode.InvalidInput, "cannot register worker %q: the limit is %d workers",
				peer.Name, catalog.MaxWorkerCount)
		}
		w = &worker{ID: snapshot.WorkerID(len(tx.workers)), Peer: peer}
		if c.Version3IsRepeated && tx.Version3RequiresMarkers {
			w.Version3LeftoverEnd = tx.RestoredExtentEnd
		}
		tx.addWorker(w)
		tx.isRosterStale = true
	}
	// A replaced process exits. If it is restarted automatically, the two would replace each other indefinitely.
	isReplaced := w.PreviousAddress != "" && w.PreviousAddress == peer.Address || c.Registration.WasEvicted && w.Peer != peer
	if isReplaced && !w.IsDown {
		return nil, errcode.New(errcode.ShardUnavailable, "the process at %s has replaced this one as worker %q, and is up", w.Peer.Address, peer.Name)
	}
	tx.skipLostIDs(c.MaxID)
	tx.recordVersion3LostRestore(c.Version3LostRestoreID)
	if tx.RestoreAttempt == 0 && c.MaxExtent >= tx.RestoredExtentEnd {
		tx.keepLostExtents(c.MaxExtent)
	}
	tx.sealExtentsOf(w)
	tx.isRosterStale = tx.isRosterStale || w.IsDown || w.Peer != peer || w.Zone != c.Registration.Zone
	if tx.version >= version3 && w.Peer != peer {
		w.PreviousAddress = w.Peer.Address
	}
	w.Peer, w.HTTPURL, w.Zone, w.Incarnation = peer, c.Registration.HTTPURL, c.Registration.Zone, tx.Revision
	// A running process registers again after a recovery.
	staysRemoved := w.IsRemoved && w.ProcessID != 0 && w.ProcessID == c.Registration.ProcessID
	w.IsDown, w.IsDiskFull, w.IsRemoved, w.ProcessID = staysRemoved, false, staysRemoved, c.Registration.ProcessID
	if tx.version >= version3 {
		w.resetVerification()
		tx.announceSource(w)
	}
	tx.saveWorker(w)
	return catalog.Incarnation{Worker: w.ID, Revision: w.Incarnation}, nil
}

// WorkerHealth is the replicated part of what heartbeats, or their absence, say about one incarnation.
type WorkerHealth struct {
	_                  struct{} `cbor:",toarray"`
	Incarnation        catalog.Incarnation
	IsDown, IsDiskFull bool
	// IsRemoved and ProcessID are reported by ListWorkerHealth; SetWorkerHealth does not change them.
	IsRemoved bool              `cbor:"-"`
	ProcessID catalog.RequestID `cbor:"-"`
}

// SetWorkerHealth updates workers, and seals the extents of those that are down. It ignores old incarnations.
type SetWorkerHealth struct {
	Workers []WorkerHealth `cbor:"1,keyasint"`
}

func (c *SetWorkerHealth) apply(tx *transaction) (any, error) {
	for _, health := range c.Workers {
		w, err := tx.findIncarnation(health.Incarnation)
		if err != nil || w.IsRemoved {
			continue
		}
		tx.isRosterStale = tx.isRosterStale || w.IsDown != health.IsDown
		if health.IsDown && !w.IsDown && tx.version >= version4 {
			tx.announceSource(w) // A fetch that yields to queries may now be the repair of a last copy.
		}
		if health.IsDown != w.IsDown && tx.version >= version4 {
			w.LivenessChangedAt = tx.Revision
		}
		w.IsDown, w.IsDiskFull = health.IsDown, health.IsDiskFull
		tx.saveWorker(w)
		if w.IsDown {
			tx.sealExtentsOf(w)
		}
	}
	return nil, nil
}

// SetDraining starts or cancels the move of all copies away from a worker.
type SetDraining struct {
	Worker     string `cbor:"1,keyasint"`
	IsDraining bool   `cbor:"2,keyasint"`
}

func (c *SetDraining) apply(tx *transaction) (any, error) {
	w, err := tx.findWorker(c.Worker)
	if err != nil || w.IsDraining == c.IsDraining {
		return nil, err
	}
	w.IsDraining = c.IsDraining
	tx.saveWorker(w)
	tx.sealExtentsOf(w)
	return nil, nil
}

// RemoveWorker forgets a worker that is drained, or down with all its copies replaced.
type RemoveWorker struct {
	Worker string `cbor:"1,keyasint"`
}

func (c *RemoveWorker) apply(tx *transaction) (any, error) {
	w, err := tx.findWorker(c.Worker)
	if err != nil {
		return nil, err
	}
	if !w.IsDown && (!w.IsDraining || len(w.held) > 0) {
		return nil, errcode.New(errcode.Conflict, "worker %q is up and not drained; it holds %d extents", c.Worker, len(w.held))
	}
	extentIDs := slices.Sorted(maps.Keys(w.held))
	removed := []snapshot.WorkerID{w.ID}
	for _, id := range extentIDs {
		if !tx.canRemoveCopies(tx.extents[id], removed, tx.Revision) {
			return nil, errcode.New(errcode.Conflict, "cannot remove worker %q: extent %d lacks %d complete and verified copies on other workers",
				c.Worker, id, tx.getReplicaCount(tx.extents[id]))
		}
	}
	tx.sealExtentsOf(w)
	for _, id := range extentIDs {
		tx.removeCopies(tx.extents[id], removed)
	}
	w.IsRemoved, w.IsDown, w.IsDraining, tx.isRosterStale = true, true, false, true
	tx.saveWorker(w)
	return nil, nil
}

// ListZones returns the zone of each worker, indexed by its ID.
func (m *Machine) ListZones() []string {
	zones := make([]string, len(m.workers))
	for id, w := range m.workers {
		zones[id] = w.Zone
	}
	return zones
}
