package state

import (
	"cmp"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/timesource"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// maxRandomIDStep is far above the number of IDs that a cluster issues between two backups,
// and over ten thousand average steps fit below 2^53.
const maxRandomIDStep = 1 << 40

// StartEpoch moves revisions, and thus snapshot IDs, and extent IDs away from any that a lost continuation
// of this state can have issued. It also starts the catalog time of a new or upgraded cluster.
//
// An epoch starts at the confirmed time in microseconds, plus header.IDOffset. A cluster issues less than one ID per
// microsecond, so that is above every ID of a lost continuation. If the time is not confirmed, or is behind the
// catalog time or the IDs, nothing tells how far a lost continuation went, and the epoch starts at a random distance instead.
type StartEpoch struct {
	// MajorityTime is the time on which a majority of the clocks agrees, or 0.
	MajorityTime int64 `cbor:"1,keyasint,omitempty"`
	// EarliestWallTime is the first catalog time, if there is no MajorityTime.
	EarliestWallTime int64  `cbor:"2,keyasint"`
	Nonce            uint64 `cbor:"3,keyasint"`
}

func (c *StartEpoch) apply(tx *transaction) (any, error) {
	previousOffset := tx.IDOffset
	tx.startEpoch(c)
	if tx.version >= version3 && previousOffset == 0 && tx.IDOffset != 0 {
		tx.HadNoLegacyIDOffset = true
	}
	return nil, nil
}

func (tx *transaction) startEpoch(c *StartEpoch) {
	if tx.Time == 0 {
		tx.FirstEpoch = tx.Revision
		tx.setTime(cmp.Or(c.MajorityTime, c.EarliestWallTime))
	}
	if c.MajorityTime != 0 {
		tx.setTimeConfirmed(true)
	}
	epochTime := max(c.MajorityTime, tx.now)
	nextID, firstID := max(int64(tx.Revision), int64(tx.NextExtent)), epochTime+tx.IDOffset
	// Another coordinator, which may just have started an epoch, can be ahead by the tolerance.
	tolerance := timesource.Tolerance.Microseconds()
	if c.MajorityTime+tolerance < tx.now || firstID+tolerance < nextID {
		firstID = max(firstID, nextID) + int64(c.Nonce%maxRandomIDStep)
		tx.IDOffset = firstID - epochTime
	}
	tx.Revision = max(tx.Revision, catalog.Revision(firstID))
	if tx.version >= version4 {
		tx.LastEpoch = tx.Revision
	}
	if end := snapshot.ExtentID(firstID); end > tx.NextExtent {
		tx.putExtentRange(skippedExtentsPrefix, tx.NextExtent, end)
		tx.NextExtent = end
	}
}

// keepLostExtents handles a worker's highest extent. If this catalog never issued that ID, then the
// coordinators have lost commands and the workers have not, so their unknown extents must not be deleted.
func (tx *transaction) keepLostExtents(maxExtent snapshot.ExtentID) {
	tx.skipExtentsBelow(maxExtent + 1)
	if end, isSkipped := tx.findExtentRange(skippedExtentsPrefix, maxExtent); isSkipped {
		tx.raiseMinExtent(end)
	}
}

// getFirstRecoveredID returns the first ID after a recovery, which proposes firstID from the clock of one machine.
// If that is behind the IDs, its low bits serve as the random distance.
func (m *Machine) getFirstRecoveredID(firstID uint64) uint64 {
	if nextID := max(uint64(m.Revision)+1, uint64(m.NextExtent)); firstID <= nextID {
		return nextID + maxRandomIDStep + firstID%maxRandomIDStep
	}
	return firstID
}

// skipLostIDs moves the IDs past those of lost commands that have jumped to maxID, beyond the start of the recovered
// generation. Workers ignore assignments whose revision is below one that they have seen.
func (tx *transaction) skipLostIDs(maxID uint64) {
	if maxID < uint64(tx.Revision) {
		return
	}
	tx.Revision = catalog.Revision(maxID + maxRandomIDStep)
	if tx.RestoreAttempt == 0 {
		tx.skipExtentsBelow(snapshot.ExtentID(tx.Revision))
	}
}
