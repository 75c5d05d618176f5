package state

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// isPurgedRun reports whether the batches of run are deleted, or about to be. No later snapshot can count their records.
func (m *Machine) isPurgedRun(run catalog.IDRun) bool {
	e := m.extents[run.Extent]
	return e == nil || e.ExpiredAt != 0
}

// isUnreadableRun reports whether no worker has the IDs of run or ever will. A purged extent of a window stays until KeepPurgedIDs has them.
func (m *Machine) isUnreadableRun(run catalog.IDRun) bool {
	e := m.extents[run.Extent]
	return e == nil || e.ExpiredAt != 0 && !slices.ContainsFunc(e.Copies, func(held extentCopy) bool { return held.IncompleteSince == 0 })
}

func (m *Machine) getIDWindow(store kv.Reader, table schema.TableID, shard string) *catalog.IDWindow {
	window := cmp.Or(getRecord[catalog.IDWindow](store, newNamedKey(idWindowPrefix, table, shard)), new(catalog.IDWindow))
	removeRuns(window, m.isUnreadableRun)
	return window
}

func removeRuns(window *catalog.IDWindow, isRemoved func(catalog.IDRun) bool) {
	window.Current, window.Previous = slices.DeleteFunc(window.Current, isRemoved), slices.DeleteFunc(window.Previous, isRemoved)
}

func (tx *transaction) saveIDWindow(key []byte, window *catalog.IDWindow) {
	tx.store.Put(key, wire.Marshal(window))
	if window.PurgedIDsEnd > 0 {
		tx.store.Put(newWindowKey(key, currentGenerationKind, nil), wire.Marshal(window.Generation))
	}
}

// recordIDs applies commit, which may be nil, to the shard of e.
func (tx *transaction) recordIDs(e *extent, commit *catalog.IDCommit) {
	if commit == nil {
		return
	}
	window := tx.getIDWindow(tx.store, e.Table, e.Shard)
	if tx.version < version5 {
		removeRuns(window, tx.isPurgedRun)
	}
	for _, run := range window.Apply(commit) {
		key := appendNumbers(newNamedKey(idArchivePrefix, e.Table, e.Shard), uint64(run.Extent))
		runs := cmp.Or(getRecord[catalog.IDRuns](tx.store, key), new(catalog.IDRuns))
		runs.Add(run)
		tx.store.Put(key, wire.Marshal(runs))
	}
	tx.saveIDWindow(newNamedKey(idWindowPrefix, e.Table, e.Shard), window)
}

// ListIDs answers request, or fails with errcode.NotFound if its table was dropped or has another definition.
func (m *Machine) ListIDs(store kv.Reader, request *catalog.IDListRequest) (*catalog.IDListing, error) {
	if err := m.CheckDefinition(request.Table, request.Definition); err != nil {
		return nil, err
	}
	listing := &catalog.IDListing{
		Position: getPosition(store, request.Table, catalog.GetIDStream(request.Shard)),
		Window:   *m.getIDWindow(store, request.Table, request.Shard),
		Sources:  map[snapshot.ExtentID]catalog.IDSource{},
	}
	if listing.Window.MayHaveArchived(request.MinTime) {
		for _, encoded := range kv.ScanPrefix(store, newNamedKey(idArchivePrefix, request.Table, request.Shard)) {
			for _, run := range *decodeRecord[catalog.IDRuns](encoded) {
				if run.MinTime <= request.MaxTime && request.MinTime <= run.MaxTime && !m.isPurgedRun(run) {
					listing.Archived = append(listing.Archived, run)
				}
			}
		}
	}
	noWorker := snapshot.WorkerID(len(m.workers))
	for _, run := range slices.Concat(listing.Window.Current, listing.Window.Previous, listing.Archived) {
		if e := m.extents[run.Extent]; !e.isUnconfirmed() { // Without a source, the writer's check fails and is repeated.
			listing.Sources[run.Extent] = catalog.IDSource{Replicas: m.listSources(e, noWorker), Token: e.Token}
		}
	}
	return listing, nil
}
