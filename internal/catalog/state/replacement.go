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

// A file that replaces another takes many commits, but no snapshot may contain both files or
// neither. Its batches are therefore hidden when they are committed. The last commit reveals
// them and retracts the other load at one revision.

// replacementBatch is a batch of a load that replaces another.
type replacementBatch struct {
	sizedBatch
	replacedLoad string
	isLast       bool
	// hasOffsetCondition is set if the batch has a MaxReplacedOffset.
	hasOffsetCondition bool
}

// hiddenBatch is excluded from the snapshots before RevealedAt, which is 0 until the batch is revealed or retracted.
type hiddenBatch struct {
	_                       struct{} `cbor:",toarray"`
	Sequence                snapshot.Sequence
	Size                    batchSize
	Load                    string
	CommittedAt, RevealedAt catalog.Revision
}

// applyReplacements follows the commit of batches to e, at the same revision.
func (tx *transaction) applyReplacements(e *extent, batches []replacementBatch) {
	for _, batch := range batches {
		if batch.isLast {
			tx.retractLoad(e.Table, batch.replacedLoad)
			tx.retractSupersededReplacements(e.Table, batch.replacedLoad)
			tx.listCopiesAsIncomplete(e.Table, batch.replacedLoad, batch.load)
			tx.revealLoad(e.Table, batch.load)
		} else {
			tx.hideBatch(e, batch.sizedBatch)
		}
	}
}

// retractSupersededReplacements retracts the unfinished replacements of replacedLoad, which can never
// complete once another has. Their records are hidden, but release 0.2.0 stored their rejects visibly.
func (tx *transaction) retractSupersededReplacements(table schema.TableID, replacedLoad string) {
	if tx.version < version3 {
		return
	}
	for _, load := range listLoads(tx.store, table, catalog.LoadFilter{Tags: []string{incompleteTag}}) {
		if load.Attributes.Replaces == replacedLoad {
			tx.retractLoad(table, load.ID)
		}
	}
}

// hideBatch must run at the revision that commits the batch.
func (tx *transaction) hideBatch(e *extent, batch sizedBatch) {
	e.HiddenBatches = append(e.HiddenBatches, hiddenBatch{Sequence: batch.sequence, Size: batch.size, Load: batch.load, CommittedAt: tx.Revision})
	tx.finishChange(e)
}

func (tx *transaction) revealLoad(table schema.TableID, load string) {
	for key := range kv.ScanPrefix(tx.store, newLoadExtentPrefix(table, load)) {
		e := tx.extents[snapshot.ExtentID(getLastNumber(key))]
		if e != nil && tx.revealBatches(e, func(hidden hiddenBatch) bool { return hidden.Load == load }) {
			tx.finishChange(e)
		}
	}
}

// revealBatches ends the hiding of the batches that isSelected accepts, and reports whether there were any.
func (tx *transaction) revealBatches(e *extent, isSelected func(hiddenBatch) bool) (isChanged bool) {
	for index, hidden := range e.HiddenBatches {
		if hidden.RevealedAt == 0 && isSelected(hidden) {
			e.HiddenBatches[index].RevealedAt, isChanged = tx.Revision, true
		}
	}
	e.HiddenBatches = slices.DeleteFunc(e.HiddenBatches, func(hidden hiddenBatch) bool {
		// A batch that was hidden in no snapshot needs no record.
		if hidden.RevealedAt == 0 || tx.LastSnapshot < hidden.CommittedAt {
			return hidden.RevealedAt != 0
		}
		if tx.version >= version3 { // Only earlier snapshots need it, so it leaves memory.
			tx.store.Put(newKey(revealedPrefix, uint64(e.ID), uint64(hidden.RevealedAt), uint64(hidden.Sequence)), wire.Marshal(hidden))
		}
		return tx.version >= version3
	})
	return isChanged
}

// listHiddenBatches returns at least the batches of e that were hidden at revision.
func (e *extent) listHiddenBatches(store kv.Reader, revision catalog.Revision) []hiddenBatch {
	batches := slices.Clip(e.HiddenBatches)
	for _, encoded := range store.Scan(newKey(revealedPrefix, uint64(e.ID), uint64(revision)+1), newKey(revealedPrefix, uint64(e.ID)+1)) {
		batches = append(batches, *decodeRecord[hiddenBatch](encoded))
	}
	return batches
}

// excludeHiddenBatches removes from version, which is an extent as of revision, those of batches that were hidden then.
func excludeHiddenBatches(version *snapshot.Extent, revision catalog.Revision, batches []hiddenBatch) {
	for _, hidden := range batches {
		if hidden.Sequence < version.BatchCount && (hidden.RevealedAt == 0 || revision < hidden.RevealedAt) {
			if version.IncludingHidden == nil {
				version.IncludingHidden = new(*version)
				version.Retracted = slices.Clone(version.Retracted)
			}
			version.Retracted = append(version.Retracted, snapshot.Span{Start: hidden.Sequence, End: hidden.Sequence + 1})
			version.RecordCount -= hidden.Size.RecordCount
			version.RawBytes -= min(hidden.Size.RawBytes, version.RawBytes)
		}
	}
	slices.SortFunc(version.Retracted, func(a, b snapshot.Span) int { return cmp.Compare(a.Start, b.Start) })
}
