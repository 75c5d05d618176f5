package state

import "github.com/shardstat/shardstat/internal/model/snapshot"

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

// GetDeletedLeftoverEnd returns catalog.RegisterReply.DeletedLeftoverEnd for the worker id.
func (m *Machine) GetDeletedLeftoverEnd(id snapshot.WorkerID) snapshot.ExtentID {
	if int(id) >= len(m.workers) || m.ImportAttempt != 0 || m.workers[id].LeftoverEnd != 0 {
		return 0
	}
	return m.workers[id].DeletedLeftoverEnd
}

// ListZones returns the zone of each worker, indexed by its ID.
func (m *Machine) ListZones() []string {
	zones := make([]string, len(m.workers))
	for id, w := range m.workers {
		zones[id] = w.Zone
	}
	return zones
}
