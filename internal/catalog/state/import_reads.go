package state

import (
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// CheckImportAttempt returns errcode.Conflict unless attempt is in progress.
func (m *Machine) CheckImportAttempt(attempt ImportAttempt) error {
	return m.checkImportAttempt(attempt)
}

// CheckNoImport returns errcode.Conflict while the catalog is closed to clients.
func (m *Machine) CheckNoImport() error {
	if m.ImportAttempt != 0 {
		return errImportInProgress
	}
	return nil
}

// GetImportedExtentEnd returns catalog.RegisterReply.ImportedExtentEnd. A catalog that has recorded a later, lost
// import has no extent of its own import left, so the workers need not quarantine the copies of the lost one.
func (m *Machine) GetImportedExtentEnd() snapshot.ExtentID {
	if m.ImportAttempt != 0 || m.LostImportID > uint64(m.ImportedExtentEnd) {
		return 0
	}
	return m.ImportedExtentEnd
}

// GetImportID returns the catalog's import ID, which never decreases; see catalog.Client.GetImportID.
func (m *Machine) GetImportID() uint64 {
	return max(uint64(m.ImportAttempt), uint64(m.ImportedExtentEnd), m.LostImportID)
}

// CheckImportID fails with errcode.ShardUnavailable if a worker with importID must register before it gets an assignment.
func (m *Machine) CheckImportID(importID uint64) error {
	if importID > m.GetImportID() {
		return errcode.New(errcode.ShardUnavailable, "the worker has the files of restore %d, which the catalog does not have", importID)
	}
	return nil
}

// FindLostImportID returns the RegisterWorker.LostImportID for request. If the catalog has lost the worker's import
// and has extents, the worker's copies may have their IDs and other records, so it fails with errcode.Conflict.
func (m *Machine) FindLostImportID(request *catalog.RegisterRequest) (uint64, error) {
	if m.CheckImportID(request.ImportID) == nil {
		return 0, nil
	}
	if len(m.extents) > 0 {
		return 0, errcode.New(errcode.Conflict, "the data directory of worker %q has the files of a restore of which the coordinators have no record; "+
			"start all nodes on directories of the same time; or, if the other workers have all data, start this one on a new directory; "+
			"as a last resort, which deletes all data that is in no backup, drop and purge all tables and restore again", request.Registration.Peer.Name)
	}
	return request.ImportID, nil
}

// mayBeOfLostImport reports whether a copy of the unknown extent id may be one that a lost import has fetched.
func (m *Machine) mayBeOfLostImport(id snapshot.ExtentID) bool {
	return uint64(max(id, m.ImportedExtentEnd)) < m.LostImportID
}

// GetUntrustedLegacyExtentEnd returns catalog.RegisterReply.UntrustedLegacyExtentEnd for the worker id. A restore by release 0.2.0
// left no record, but always a positive IDOffset. Only the extents of release 0.1.0, which precede FirstEpoch, have the same IDs in different clusters.
func (m *Machine) GetUntrustedLegacyExtentEnd(id snapshot.WorkerID) snapshot.ExtentID {
	if int(id) >= len(m.workers) || !m.workers[id].HasUpgradedDirectory || m.IDOffset == 0 || m.HadNoLegacyIDOffset {
		return 0
	}
	return snapshot.ExtentID(m.FirstEpoch)
}

// ListZones returns the zone of each worker, indexed by its ID.
func (m *Machine) ListZones() []string {
	zones := make([]string, len(m.workers))
	for id, w := range m.workers {
		zones[id] = w.Zone
	}
	return zones
}
