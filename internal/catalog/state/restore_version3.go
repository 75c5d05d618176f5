package state

import (
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// Release 0.3.0 had no tokens, and instead kept workers from mixing the copies from before a restore with those from after it.
// Its logged commands must keep their effects on IDs and assignments, so this file retains them. No later command depends on it.

// hasVersion3Leftovers reports whether a command of release 0.3.0 would assign no copy of the extent id to w.
func (tx *transaction) hasVersion3Leftovers(w *worker, id snapshot.ExtentID) bool {
	return tx.version == version3 && id < w.Version3LeftoverEnd
}

// recordVersion3LostRestore moves the IDs past those of a restore that a worker has seen, and that the catalog has lost.
func (tx *transaction) recordVersion3LostRestore(restoreID uint64) {
	if restoreID <= max(uint64(tx.RestoreAttempt), uint64(tx.RestoredExtentEnd), tx.Version3LostRestoreID) {
		return
	}
	tx.Version3LostRestoreID = restoreID
	tx.skipLostIDs(restoreID)
	if tx.RestoreAttempt == 0 {
		tx.skipExtentsBelow(snapshot.ExtentID(restoreID))
	}
}
