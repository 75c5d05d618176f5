package state

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// entry is one extent of a table, laid out so that building a manifest is a sequential scan.
type entry struct {
	id snapshot.ExtentID
	// published is the extent in every snapshot from changedAt on, or nil if it is empty or expired.
	changedAt catalog.Revision
	published *snapshot.Extent
	extent    *extent
}

// manifestCache holds the extents of every snapshot from table.changedAt on, if isValid.
type manifestCache struct {
	extents []*snapshot.Extent
	isValid bool
}

func (t *table) findEntry(id snapshot.ExtentID) *entry {
	index, _ := slices.BinarySearchFunc(t.entries, id, func(listed entry, id snapshot.ExtentID) int { return cmp.Compare(listed.id, id) })
	return &t.entries[index]
}

// publishExtent makes the state of e at e.ChangedAt the current version.
func (t *table) publishExtent(e *extent) {
	listed := t.findEntry(e.ID)
	e.previous, e.previousAt = listed.published, listed.changedAt
	listed.published, listed.changedAt = nil, e.ChangedAt
	if e.Totals.BatchCount > 0 && e.ExpiredAt == 0 {
		listed.published = e.buildVersion(e.Totals, e.ChangedAt, e.HiddenBatches)
	}
	if e.ExpiredAt != 0 || !e.IsOpen {
		e.previous = nil // Only an open extent changes often enough to repay the memory.
	}
	t.changedAt, t.cache = max(t.changedAt, e.ChangedAt), manifestCache{}
}

// publishReplicas updates every version of e, because old snapshots read today's replicas.
func (t *table) publishReplicas(e *extent) {
	e.previous = nil
	published, replicas := t.findEntry(e.ID).published, e.listReplicas()
	if published != nil && (!slices.Equal(published.Replicas, replicas) || published.HasIncompleteCopy != e.hasIncompleteCopy(replicas)) {
		t.publishExtent(e)
	}
}

// listReplicas returns the complete copies, then as many others as make two: a damaged copy still serves its intact batches.
func (e *extent) listReplicas() []snapshot.WorkerID {
	if e.isUnconfirmed() {
		return nil
	}
	replicas := make([]snapshot.WorkerID, 0, len(e.Copies))
	for _, held := range e.Copies {
		if held.IncompleteSince == 0 {
			replicas = append(replicas, held.Worker)
		}
	}
	for _, held := range e.Copies {
		if held.IncompleteSince != 0 && len(replicas) < snapshot.MinReplicaCount {
			replicas = append(replicas, held.Worker)
		}
	}
	return replicas
}

// hasIncompleteCopy reports whether one of replicas is incomplete.
func (e *extent) hasIncompleteCopy(replicas []snapshot.WorkerID) bool {
	return slices.ContainsFunc(e.Copies, func(held extentCopy) bool { return held.IncompleteSince != 0 && slices.Contains(replicas, held.Worker) })
}

// buildVersion returns e as of revision, given its totals and at least its hidden batches at that revision.
func (e *extent) buildVersion(committed totals, revision catalog.Revision, hidden []hiddenBatch) *snapshot.Extent {
	version := &snapshot.Extent{
		ID: e.ID, Token: e.getToken(), Unconfirmed: e.describeUnconfirmed(), Shard: e.Shard, Replicas: e.listReplicas(),
		BatchCount: committed.BatchCount, RecordCount: committed.RecordCount, RawBytes: committed.RawBytes,
		MinTime: committed.MinTime, MaxTime: committed.MaxTime,
	}
	version.HasIncompleteCopy = e.hasIncompleteCopy(version.Replicas)
	for _, retracted := range e.Retractions {
		if retracted.Revision <= revision {
			version.Retracted = append(version.Retracted, retracted.Span)
			version.RecordCount -= retracted.Size.RecordCount
			version.RawBytes -= min(retracted.Size.RawBytes, version.RawBytes) // Prorated sizes can exceed the remainder.
		}
	}
	excludeHiddenBatches(version, revision, hidden)
	return version
}

// findVersion returns e as of a revision before e.ChangedAt, or nil if it had no batch then.
func (e *extent) findVersion(store kv.Reader, revision catalog.Revision) *snapshot.Extent {
	if revision < e.FirstCommit {
		return nil
	}
	if e.previous != nil && e.previousAt <= revision {
		return e.previous
	}
	return e.buildVersion(e.findTotals(store, revision), revision, e.listHiddenBatches(store, revision))
}

// listExtents returns the extents as of revision, without those that had expired by retainedAt >= revision.
func (t *table) listExtents(store kv.Reader, revision, retainedAt catalog.Revision) []*snapshot.Extent {
	isCurrent := t.changedAt <= revision
	if isCurrent && t.cache.isValid {
		return t.cache.extents
	}
	extents := make([]*snapshot.Extent, 0, len(t.entries))
	for index := range t.entries {
		listed := &t.entries[index]
		version := listed.published
		if listed.changedAt > revision && listed.extent.isRetainedAt(retainedAt) {
			version = listed.extent.findVersion(store, revision)
		}
		if version != nil {
			extents = append(extents, version)
		}
	}
	if isCurrent {
		t.cache = manifestCache{extents: extents, isValid: true}
	}
	return extents
}
