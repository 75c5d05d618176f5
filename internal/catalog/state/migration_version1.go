package state

import (
	"encoding/binary"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// version1 is the format version of release 0.1.0.
const version1 = 1

const (
	version1LoadBatchPrefix keyPrefix = 'b' // table, length of load ID, load ID, extent, sequence -> batchSize
	version1CommitPrefix    keyPrefix = 'c' // extent, revision -> version1Commit
	// batchLoadPrefix exists only between convertLoadBatch and convertCommits.
	batchLoadPrefix keyPrefix = 'B' // extent, sequence -> load ID
)

// version1Commit is the undo record of one commit.
type version1Commit struct {
	_       struct{} `cbor:",toarray"`
	Before  totals
	Batches []batchSize
}

type version1Identity struct {
	_           struct{} `cbor:",toarray"`
	Time        int64
	Digest      uint64
	Batch       catalog.BatchID
	RecordCount uint64
}

func convertIdentity(store kv.Writer, key, encoded []byte) {
	old := decodeRecord[version1Identity](encoded)
	record := identityRecord{time: old.Time, digest: old.Digest, batch: old.Batch, recordCount: old.RecordCount}
	store.Put(key, record.encode())
}

// convertLoadBatch lists the batch's extent under its load, and indexes the load by batch for convertCommits.
func convertLoadBatch(store kv.Writer, key, _ []byte) {
	store.Delete(key)
	const prefixBytes, suffixBytes = 1 + 2*keyNumberBytes, 2 * keyNumberBytes
	load, suffix := key[prefixBytes:len(key)-suffixBytes], key[len(key)-suffixBytes:]
	extent := binary.BigEndian.Uint64(suffix)
	if store.Get(newKey(extentPrefix, extent)) != nil {
		store.Put(newLoadExtentKey(schema.TableID(getFirstNumber(key)), string(load), snapshot.ExtentID(extent)), nil)
		store.Put(append(newKey(batchLoadPrefix), suffix...), load)
	}
}

// convertCommits replaces the undo records from firstKey on with one history chunk.
func convertCommits(store kv.Writer, firstKey, _ []byte) {
	if store.Get(firstKey) == nil {
		return // The record is part of the previous chunk.
	}
	e := getRecord[extent](store, newKey(extentPrefix, getFirstNumber(firstKey)))
	if e == nil {
		store.Delete(firstKey)
		return
	}
	chunk := new(historyChunk)
	for key, encoded := range store.Scan(firstKey, newKey(version1CommitPrefix, uint64(e.ID+1))) {
		store.Delete(key)
		commit, revision := decodeRecord[version1Commit](encoded), catalog.Revision(getLastNumber(key))
		chunk.addCommit(revision, commit.Before, findSnapshotBetween(store, chunk.lastCommit, revision))
		for index, size := range commit.Batches {
			chunk.addBatch(size, takeBatchLoad(store, e.ID, commit.Before.BatchCount+snapshot.Sequence(index)))
		}
		if chunk.isFull() {
			break
		}
	}
	if e.IsOpen && !chunk.isFull() {
		store.Put(newOpenChunkKey(e.ID), chunk.encode())
	} else {
		store.Put(newChunkKey(e.ID, chunk.lastCommit), chunk.encode())
	}
}

// findSnapshotBetween returns a snapshot with start <= revision < end, or 0.
func findSnapshotBetween(store kv.Reader, start, end catalog.Revision) catalog.Revision {
	for key := range store.Scan(newKey(snapshotPrefix, uint64(start)), newKey(snapshotPrefix, uint64(end))) {
		return catalog.Revision(getFirstNumber(key))
	}
	return 0
}

// takeBatchLoad deletes what convertLoadBatch has stored about a batch, and returns its load ID or "".
func takeBatchLoad(store kv.Writer, extent snapshot.ExtentID, sequence snapshot.Sequence) string {
	key := newKey(batchLoadPrefix, uint64(extent), uint64(sequence))
	load := store.Get(key)
	if load != nil {
		store.Delete(key)
	}
	return string(load)
}
