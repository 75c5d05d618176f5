package state

import (
	"cmp"
	"slices"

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
			tx.revealLoad(e.Table, batch.load)
		} else {
			tx.hideBatch(e, batch.sizedBatch)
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
	// A batch that was hidden in no snapshot needs no record.
	e.HiddenBatches = slices.DeleteFunc(e.HiddenBatches, func(hidden hiddenBatch) bool {
		return hidden.RevealedAt != 0 && tx.LastSnapshot < hidden.CommittedAt
	})
	return isChanged
}

// excludeHiddenBatches removes from version, which is e as of revision, the batches that were hidden then.
func (e *extent) excludeHiddenBatches(version *snapshot.Extent, revision catalog.Revision) {
	for _, hidden := range e.HiddenBatches {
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
