package state

import (
	"bytes"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	// sweepKeyCount is the number of keys that one Sweep examines.
	sweepKeyCount = 2_000
	// sweepDebtLimit is the number of written keys that make a Sweep due. The cursor thus moves
	// four times as fast as the store grows, and at most a third of the keys are garbage.
	sweepDebtLimit = sweepKeyCount / 4
)

// Sweep deletes the expired and orphaned records among the next sweepKeyCount keys, cyclically.
// Readers ignore such records, so a cursor suffices and a commit maintains no index by time.
type Sweep struct{}

// IsSweepDue reports whether enough has been written since the last Sweep.
func (m *Machine) IsSweepDue() bool { return m.sweepDebt >= sweepDebtLimit }

func (*Sweep) apply(tx *transaction) (any, error) {
	start := tx.SweepCursor
	if start == nil {
		start = newKey(firstSweptPrefix)
	}
	tx.SweepCursor, tx.sweepDebt = nil, max(tx.sweepDebt-sweepDebtLimit, 0)
	keyCount := 0
	for key, encoded := range tx.store.Scan(start, newKey(endSweptPrefix)) {
		if keyCount++; keyCount > sweepKeyCount {
			tx.SweepCursor = bytes.Clone(key)
			break
		}
		if tx.isGarbage(key, encoded) {
			tx.store.Delete(key)
		}
	}
	return nil, nil
}

func (tx *transaction) isGarbage(key, encoded []byte) bool {
	firstNumber := getFirstNumber(key)
	switch keyPrefix(key[0]) {
	case commitPrefix:
		return tx.extents[snapshot.ExtentID(firstNumber)] == nil
	case loadBatchPrefix:
		return tx.extents[parseLoadBatchKey(key).Extent] == nil
	case identityPrefix:
		return tx.tables[schema.TableID(firstNumber)] == nil ||
			hasElapsed(catalog.KeyLifetime, decodeRecord[identityRecord](encoded).Time, tx.now)
	case loadPrefix, producerPrefix:
		return tx.tables[schema.TableID(firstNumber)] == nil
	case requestPrefix:
		return hasElapsed(requestLifetime, decodeRecord[requestRecord](encoded).Time, tx.now)
	case receiptPrefix:
		return hasElapsed(catalog.ReceiptLifetime, int64(firstNumber), tx.now)
	}
	return false
}
