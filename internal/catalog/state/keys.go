package state

import (
	"encoding/binary"
	"fmt"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

// keyPrefix is the first byte of a key, and selects the type of its value.
// Numbers in keys are 8 bytes, big-endian. Each prefix needs an entry in policiesByPrefix.
type keyPrefix byte

// Records that Restore loads into memory.
const (
	headerPrefix    keyPrefix = 'H' // -> header
	tablePrefix     keyPrefix = 'T' // table -> table
	workerPrefix    keyPrefix = 'W' // worker -> worker
	extentPrefix    keyPrefix = 'E' // extent -> extent
	pinPrefix       keyPrefix = 'P' // revision -> pin
	openChunkPrefix keyPrefix = 'O' // extent -> historyChunk
)

// migrationPrefix is present only during a migration, which also uses the prefixes of migration_version1.go.
const migrationPrefix keyPrefix = 'M' // -> migrationProgress

// Records that are present only during a restore.
const (
	stagedPrefix    keyPrefix = 'R' // key of a record that lives in memory -> its value in the backup
	placementPrefix keyPrefix = 'C' // extent -> the workers with a copy
	undoPrefix      keyPrefix = 'U' // inverted step -> undoRecord
)

// snapshotPrefix is never swept, so that an ID stays valid as long as its data.
const snapshotPrefix keyPrefix = 'S' // snapshot -> time

// formerNamePrefix is never swept, so that a name keeps its meaning in every snapshot.
const formerNamePrefix keyPrefix = 'N' // length of name, name, revision of the drop -> formerNameRecord

// viewPrefix is never swept, so that the receipt of a query of a dropped view still verifies.
const viewPrefix keyPrefix = 'V' // length of name, name, revision of the drop or math.MaxUint64 -> viewRecord

// tableIDPrefix lists the tables and views that this cluster has had. It is never swept, because a token may name them.
const tableIDPrefix keyPrefix = 'D' // random ID, or the fields of a tableIdentity -> nothing

// erasurePrefix is never swept, so that a table is erased once.
const erasurePrefix keyPrefix = 'Z' // purged table, table, and the revision if a restore has stored it -> Erasure

// skippedExtentsPrefix lists the ranges of extent IDs that lost commands may have used. It is never swept.
const skippedExtentsPrefix keyPrefix = 'G' // end of the range -> its start

// issuedExtentsPrefix lists the ranges below header.MinExtent in which this catalog has issued every ID that is not skipped. It is never swept.
const issuedExtentsPrefix keyPrefix = 'I' // end of the range -> its start

// tokenPrefix lists the tokens that this catalog has issued. It is never swept.
const tokenPrefix keyPrefix = 'K' // token -> revision of its first use

// termPrefix lists the ended terms of this catalog's log. It is never swept, because a worker may be down for any time.
const termPrefix keyPrefix = 'J' // term, logposition.Position.TermID -> index of its last command

// followerMarkPrefix is never swept, because a follower may be down for any time.
const followerMarkPrefix keyPrefix = 'F' // follower ID -> mark

// followerPrefix is never swept, so that a stopped follower stays listed until an operator accepts that.
const followerPrefix keyPrefix = 'L' // length of table name, table name, follower ID -> catalog.Follower

// Records that are read on demand. Sweep visits the keys from firstSweptPrefix on.
const (
	firstSweptPrefix       keyPrefix = 'a'
	missingTimePrefix      keyPrefix = 'a' // table, 0, inverted revision -> time; table, 1, load ID -> time
	batchRejectsPrefix     keyPrefix = 'b' // extent, sequence -> catalog.BatchID of the batch's rejects
	claimPrefix            keyPrefix = 'c' // table, claim -> claimRecord
	retractionsPrefix      keyPrefix = 'd' // extent -> deletedRetractions
	loadExtentPrefix       keyPrefix = 'e' // table, length of load ID, load ID, extent -> nothing
	fingerprintPrefix      keyPrefix = 'f' // extent, sequence / fingerprintsPerKey -> the fingerprints of those batches
	retractedRequestPrefix keyPrefix = 'g' // table, fingerprint -> catalog.BatchID
	chunkPrefix            keyPrefix = 'h' // extent, revision of the last commit -> historyChunk
	identityPrefix         keyPrefix = 'i' // table, kind (1 byte), hash, producer sequence -> identityRecord
	loadIndexCursorPrefix  keyPrefix = 'j' // table -> loadIndexCursor
	retractedLoadPrefix    keyPrefix = 'k' // table, load ID -> catalog.Load
	loadPrefix             keyPrefix = 'l' // table, load ID -> loadRecord
	loadTagPrefix          keyPrefix = 'm' // table, length of tag, tag, load ID -> nothing; see also retractedTagFlag
	loadTimePrefix         keyPrefix = 'n' // table, loadGroup, hour of the newest record, load ID -> loadTimeEntry
	sourcePrefix           keyPrefix = 'o' // table, source -> sourceRecord
	producerPrefix         keyPrefix = 'p' // table, hash -> producerRecord
	requestPrefix          keyPrefix = 'q' // request ID -> requestRecord
	receiptPrefix          keyPrefix = 'r' // time, random number, index of the part unless it is 0 -> part of the body
	freshnessPrefix        keyPrefix = 's' // table, length of source, source, inverted newest time, inverted commit time, load ID -> nothing
	loadFeedPrefix         keyPrefix = 't' // table, length of feed, feed, number -> catalog.LoadChange, or the last number for 0
	sourceClaimPrefix      keyPrefix = 'u' // table, length of source, source, claim -> nothing
	revealedPrefix         keyPrefix = 'v' // extent, revision of the reveal, sequence -> hiddenBatch
	idWindowPrefix         keyPrefix = 'w' // table, length of shard, shard -> catalog.IDWindow; purged_ids.go has longer keys
	idArchivePrefix        keyPrefix = 'x' // table, length of shard, shard, extent -> catalog.IDRuns
	streamPrefix           keyPrefix = 'y' // table, length of name, name -> catalog.Position
	endSweptPrefix         keyPrefix = 'z'
)

const keyNumberBytes = 8

func newKey(prefix keyPrefix, numbers ...uint64) []byte {
	return appendNumbers(append(make([]byte, 0, 48), byte(prefix)), numbers...)
}

func appendNumbers(key []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// getFirstNumber returns the number that follows the prefix.
func getFirstNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

// getLastNumber returns the number that ends key.
func getLastNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-keyNumberBytes:]) }

// getRecord returns the record under key, or nil.
func getRecord[Record any](store kv.Reader, key []byte) *Record {
	encoded := store.Get(key)
	if encoded == nil {
		return nil
	}
	return decodeRecord[Record](encoded)
}

// decodeRecord panics on failure: the store has verified the checksum, and Restore the version.
func decodeRecord[Record any](encoded []byte) *Record {
	record := new(Record)
	if err := wire.Unmarshal(encoded, record); err != nil {
		panic(fmt.Errorf("catalog state: %w", err))
	}
	return record
}
