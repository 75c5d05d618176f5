package state

import (
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

var errUndoneRemoval = errcode.New(errcode.Conflict, "this request was applied before a restore, which has undone it; "+
	"to remove the restored data too, send it with a new request ID")

// newUndoneKey marks a request of this cluster whose effect a restore has undone. It expires like a result.
func newUndoneKey(id catalog.RequestID) []byte { return append(newRequestKey(id), 'u') }

// publishStagedRequests keeps the requests whose effects are in the backup from being applied again. Their results remain
// valid, because a restore preserves the IDs of tables, batches and snapshots.
// The other successes of the target are undone, so their repeats apply again. Its failures stay final.
func (tx *transaction) publishStagedRequests() {
	if tx.version >= version5 {
		tx.markResultsUndone()
	}
	for stagedKey, encoded := range kv.ScanPrefix(tx.store, newStagedKey(newKey(requestPrefix))) {
		tx.store.Put(stagedKey[len(newStagedKey(nil)):], encoded)
	}
}

func (tx *transaction) markResultsUndone() {
	for key, encoded := range kv.ScanPrefix(tx.store, newKey(requestPrefix)) {
		if isSuccess := len(key) == len(newRequestKey(0)); isSuccess && getRestorePolicy(key) == renewFromBoth {
			tx.store.Put(newUndoneKey(catalog.RequestID(getFirstNumber(key))), encoded)
			tx.store.Delete(key)
		}
	}
}

// isUndoneRemoval reports whether p repeats a request that may have emptied this cluster for a restore.
// A late duplicate of it must not remove what the restore has brought back.
func (tx *transaction) isUndoneRemoval(p Proposal) bool {
	switch p.Command.(type) {
	case *DropTable, *DropView, *PurgeTable, *UnpinSnapshot:
		return tx.store.Get(newUndoneKey(p.RequestID)) != nil
	}
	return false
}
