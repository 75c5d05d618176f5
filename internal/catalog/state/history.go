package state

import (
	"iter"
	"math/bits"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// An extent's history answers two questions about the past: which totals the extent had in a
// snapshot, and which size and load a batch has, so that it can be retracted. A production
// cluster commits 5 x 10^9 batches within its retention, so the history cannot afford a key per
// commit. It is divided into chunks of consecutive commits, which take under 2 bytes per batch.
// An open extent keeps its last chunk in memory. See journal/catalog-growth.md.

// chunkBatchCount is the number of batches at which a chunk is closed. A larger one saves little
// space, and makes each checkpoint and each replay of a snapshot encode or decode more.
const chunkBatchCount = 512

// exactRawBytesLifetime is how long a full chunk knows the raw bytes of each batch. They take more space than
// all the rest, and only correct the statistic raw_bytes after a retraction, so later only their sum is kept.
const exactRawBytesLifetime = 3 * 24 * time.Hour

// batchSize is the size of one or more batches.
type batchSize struct {
	_                     struct{} `cbor:",toarray"`
	RecordCount, RawBytes uint64
}

// extentVersion is an extent just before the commit at nextCommit.
type extentVersion struct {
	nextCommit catalog.Revision
	totals     totals
}

// historyChunk describes one or more consecutive commits to an extent.
type historyChunk struct {
	// versions has an element for the chunk's first commit, and for each first commit after a
	// snapshot. A snapshot thus writes nothing, and a commit that no snapshot precedes adds none.
	versions   []extentVersion
	lastCommit catalog.Revision
	// recordCounts, rawBytes and loadIndexes have one element per batch.
	recordCounts, rawBytes, loadIndexes []uint64
	// loads lists distinct load IDs. The empty ID stands for the batches of no load.
	loads []string
	// fillTime is the time at which the chunk became full, or 0 if it keeps exact raw bytes indefinitely.
	fillTime int64
	// isRawBytesProrated means that only the sum of rawBytes is stored, and that decoding divides
	// it among the batches by their record counts. The totals of versions are exact in any case.
	isRawBytesProrated bool
}

// sizedBatch is one batch of an extent, as a retraction needs it.
type sizedBatch struct {
	sequence snapshot.Sequence
	size     batchSize
	load     string
}

// addCommit starts the commit at revision, given the extent's totals and the latest snapshot before it.
func (c *historyChunk) addCommit(revision catalog.Revision, before totals, lastSnapshot catalog.Revision) {
	if len(c.versions) == 0 || lastSnapshot >= c.lastCommit {
		c.versions = append(c.versions, extentVersion{nextCommit: revision, totals: before})
	}
	c.lastCommit = revision
}

func (c *historyChunk) addBatch(size batchSize, load string) {
	c.recordCounts, c.rawBytes = append(c.recordCounts, size.RecordCount), append(c.rawBytes, size.RawBytes)
	c.loadIndexes = append(c.loadIndexes, c.internLoad(load))
}

func (c *historyChunk) internLoad(load string) uint64 {
	index := slices.Index(c.loads, load)
	if index < 0 {
		index, c.loads = len(c.loads), append(c.loads, load)
	}
	return uint64(index)
}

func (c *historyChunk) isFull() bool { return len(c.recordCounts) >= chunkBatchCount }

func (c *historyChunk) getStart() snapshot.Sequence { return c.versions[0].totals.BatchCount }

// findTotals returns the totals in the snapshot at revision, which precedes c.lastCommit and no commit of an earlier chunk.
func (c *historyChunk) findTotals(revision catalog.Revision) totals {
	return c.versions[slices.IndexFunc(c.versions, func(version extentVersion) bool { return version.nextCommit > revision })].totals
}

func (c *historyChunk) yieldBatches(yield func(sizedBatch) bool) bool {
	for index, recordCount := range c.recordCounts {
		size := batchSize{RecordCount: recordCount, RawBytes: c.rawBytes[index]}
		if !yield(sizedBatch{sequence: c.getStart() + snapshot.Sequence(index), size: size, load: c.loads[c.loadIndexes[index]]}) {
			return false
		}
	}
	return true
}

// isProratingDue reports whether the chunk still has raw bytes that it no longer needs.
func (c *historyChunk) isProratingDue(now int64) bool {
	return !c.isRawBytesProrated && c.fillTime != 0 && hasElapsed(exactRawBytesLifetime, c.fillTime, now)
}

// decodeChunkAt returns a stored chunk as of now, whether or not Sweep has rewritten it yet.
func decodeChunkAt(encoded []byte, now int64) *historyChunk {
	chunk := decodeChunk(encoded)
	if chunk.isProratingDue(now) {
		chunk.rawBytes, chunk.isRawBytesProrated = prorate(sumNumbers(chunk.rawBytes), chunk.recordCounts), true
	}
	return chunk
}

// prorate divides total in proportion to weights. The shares add up to total unless all weights are 0.
func prorate(total uint64, weights []uint64) []uint64 {
	shares, remainingWeight := make([]uint64, len(weights)), sumNumbers(weights)
	for index, weight := range weights {
		if weight > 0 && weight <= remainingWeight {
			high, low := bits.Mul64(total, weight)
			shares[index], _ = bits.Div64(high, low, remainingWeight)
			total, remainingWeight = total-shares[index], remainingWeight-weight
		}
	}
	return shares
}

func sumNumbers(numbers []uint64) (sum uint64) {
	for _, number := range numbers {
		sum += number
	}
	return sum
}

func newChunkKey(extent snapshot.ExtentID, lastCommit catalog.Revision) []byte {
	return newKey(chunkPrefix, uint64(extent), uint64(lastCommit))
}

func newOpenChunkKey(extent snapshot.ExtentID) []byte { return newKey(openChunkPrefix, uint64(extent)) }

// recordCommit adds batches to the history of e, whose totals do not include them yet.
func (tx *transaction) recordCommit(e *extent, batches []catalog.BatchSummary) {
	if e.openChunk == nil {
		e.openChunk = new(historyChunk)
	}
	chunk := e.openChunk
	chunk.addCommit(tx.Revision, e.Totals, tx.LastSnapshot)
	for _, batch := range batches {
		var load string
		if batch.Identity.Load != nil {
			load = batch.Identity.Load.ID
		}
		chunk.addBatch(batchSize{RecordCount: batch.RecordCount, RawBytes: batch.RawBytes}, load)
	}
	tx.unflushed[string(newOpenChunkKey(e.ID))] = chunk
	if chunk.isFull() {
		if tx.version != version1 { // Another member has converted this commit, without knowing its time.
			chunk.fillTime = tx.now
		}
		tx.closeChunk(e)
	}
}

// closeChunk moves the open chunk of e, if it has one, to the store.
func (tx *transaction) closeChunk(e *extent) {
	if e.openChunk != nil {
		tx.unsweptKeyCount++
		tx.store.Put(newChunkKey(e.ID, e.openChunk.lastCommit), e.openChunk.encode())
		e.openChunk, tx.unflushed[string(newOpenChunkKey(e.ID))] = nil, nil
	}
}

func (m *Machine) restoreOpenChunks(store kv.Reader) {
	for key, encoded := range kv.ScanPrefix(store, newKey(openChunkPrefix)) {
		m.extents[snapshot.ExtentID(getFirstNumber(key))].openChunk = decodeChunk(encoded)
	}
}

// findTotals returns the totals of e in the snapshot at revision.
func (e *extent) findTotals(store kv.Reader, revision catalog.Revision) totals {
	open := e.openChunk
	if open == nil || revision < open.versions[0].nextCommit {
		for _, encoded := range store.Scan(newChunkKey(e.ID, revision+1), newChunkKey(e.ID+1, 0)) {
			return decodeChunkVersions(encoded).findTotals(revision)
		}
	}
	if open != nil && revision < open.lastCommit {
		return open.findTotals(revision)
	}
	return e.Totals
}

// listBatches yields the committed batches of e in ascending order.
func (tx *transaction) listBatches(e *extent) iter.Seq[sizedBatch] {
	return e.listBatchesAt(tx.store, tx.now)
}

func (e *extent) listBatchesAt(store kv.Reader, now int64) iter.Seq[sizedBatch] {
	return func(yield func(sizedBatch) bool) {
		for _, encoded := range kv.ScanPrefix(store, newKey(chunkPrefix, uint64(e.ID))) {
			if !decodeChunkAt(encoded, now).yieldBatches(yield) {
				return
			}
		}
		if e.openChunk != nil {
			e.openChunk.yieldBatches(yield)
		}
	}
}
