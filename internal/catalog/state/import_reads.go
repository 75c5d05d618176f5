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

// GetImportedExtentEnd returns catalog.RegisterReply.ImportedExtentEnd.
func (m *Machine) GetImportedExtentEnd() snapshot.ExtentID {
	if m.ImportAttempt != 0 {
		return 0
	}
	return m.ImportedExtentEnd
}

// ListZones returns the zone of each worker, indexed by its ID.
func (m *Machine) ListZones() []string {
	zones := make([]string, len(m.workers))
	for id, w := range m.workers {
		zones[id] = w.Zone
	}
	return zones
}
