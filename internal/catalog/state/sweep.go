package state

import (
	"bytes"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	// sweepKeyCount is the number of keys that one Sweep examines.
	sweepKeyCount = 2_000
	// unsweptKeyLimit is the number of written keys that make a Sweep due. The cursor thus moves eight
	// times as fast as keys are added, so at a steady rate about a sixteenth of the keys are garbage.
	unsweptKeyLimit = sweepKeyCount / 8
	// chunkRewriteCost is the number of keys that take as long to examine as one history chunk takes to rewrite.
	chunkRewriteCost = 20
)

// Sweep deletes the expired and orphaned records among the next sweepKeyCount keys, cyclically, and shrinks old history.
// Readers ignore such records, so a cursor suffices and a commit maintains no index by time.
type Sweep struct{}

// IsSweepDue reports whether enough has been written since the last Sweep.
func (m *Machine) IsSweepDue() bool {
	return m.unsweptKeyCount >= unsweptKeyLimit && m.RestoreAttempt == 0
}

func (*Sweep) apply(tx *transaction) (any, error) {
	start := tx.SweepCursor
	if start == nil {
		start = newKey(firstSweptPrefix)
	}
	tx.SweepCursor, tx.unsweptKeyCount = nil, max(tx.unsweptKeyCount-unsweptKeyLimit, 0)
	keyCount := 0
	for key, encoded := range tx.store.Scan(start, newKey(endSweptPrefix)) {
		if keyCount++; keyCount > sweepKeyCount {
			tx.SweepCursor = bytes.Clone(key)
			break
		}
		if tx.isGarbage(key, encoded) {
			if keyPrefix(key[0]) == identityPrefix {
				tx.keepLegacyFingerprint(key, decodeIdentityRecord(encoded))
			}
			tx.store.Delete(key)
		} else if keyPrefix(key[0]) == chunkPrefix && readChunkHeader(wire.NewReader(encoded)).isProratingDue(tx.now) {
			tx.store.Put(key, decodeChunkAt(encoded, tx.now).encode())
			keyCount += chunkRewriteCost
		}
	}
	return nil, nil
}

func (tx *transaction) isGarbage(key, encoded []byte) bool {
	firstNumber, now := getFirstNumber(key), tx.getLifetimeClock(tx.now)
	switch keyPrefix(key[0]) {
	case chunkPrefix, batchRejectsPrefix, revealedPrefix, fingerprintPrefix:
		return tx.extents[snapshot.ExtentID(firstNumber)] == nil
	case retractedRequestPrefix:
		return tx.extents[decodeRecord[catalog.BatchID](encoded).Extent] == nil
	case loadExtentPrefix, idArchivePrefix:
		return tx.extents[snapshot.ExtentID(getLastNumber(key))] == nil
	case identityPrefix:
		return tx.tables[schema.TableID(firstNumber)] == nil ||
			decodeIdentityRecord(encoded).isExpired(tx.extents, now, tx.version)
	case retractionsPrefix:
		return hasElapsed(catalog.KeyLifetime, decodeRecord[deletedRetractions](encoded).Time, now)
	case loadPrefix, retractedLoadPrefix, loadTagPrefix, loadTimePrefix, loadIndexCursorPrefix, loadFeedPrefix,
		claimPrefix, sourceClaimPrefix, sourcePrefix, freshnessPrefix, producerPrefix, streamPrefix, missingTimePrefix:
		return tx.tables[schema.TableID(firstNumber)] == nil
	case idWindowPrefix:
		return tx.tables[schema.TableID(firstNumber)] == nil || isOutdatedDigest(tx.store, key, encoded)
	case requestPrefix:
		return decodeRecord[requestRecord](encoded).Time <= tx.subtractUptime(tx.now, requestLifetime)
	case receiptPrefix:
		return hasElapsed(catalog.ReceiptLifetime, int64(firstNumber), now)
	}
	return false
}
