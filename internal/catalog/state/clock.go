package state

import (
	"maps"
	"slices"
	"time"
)

// maxTimeStep is the largest advance of the catalog time between two commands of a running cluster.
// A larger one follows an outage, or a step of most clocks.
const maxTimeStep = 10 * time.Minute

// GetTime returns the time of the last command in microseconds since the Unix epoch, or 0 before the first epoch.
// It is safe for concurrent use.
func (m *Machine) GetTime() int64 { return m.publishedTime.Load() }

// IsTimeConfirmed reports whether the cutoffs of the tables advance.
func (m *Machine) IsTimeConfirmed() bool { return m.HasConfirmedTime }

// advanceTime sets the time of the command to proposedTime, unless an earlier command had a later time.
func (tx *transaction) advanceTime(proposedTime int64) {
	if tx.Time == 0 {
		// No epoch has started. Release 0.1.0 used the proposer's clock as it was, and its commands keep their effects.
		tx.now = proposedTime
		return
	}
	tx.now = tx.Time
	// Stopping the cutoffs for the step dates the expiry that it causes at its end, where the undo period then starts.
	if tx.HasConfirmedTime && proposedTime-tx.Time > maxTimeStep.Microseconds() {
		tx.setTimeConfirmed(false)
		defer tx.setTimeConfirmed(true)
	}
	tx.addTimeStep(tx.Time, proposedTime)
	tx.setTime(max(tx.Time, proposedTime))
}

func (tx *transaction) setTime(now int64) {
	tx.now, tx.Time = now, now
	tx.publishedTime.Store(now)
}

func (tx *transaction) setTimeConfirmed(isConfirmed bool) {
	if tx.HasConfirmedTime == isConfirmed {
		return
	}
	tx.HasConfirmedTime = isConfirmed
	tx.startCutoffPeriods(tx.now)
}

func (tx *transaction) startCutoffPeriods(previousTime int64) {
	for _, id := range slices.Sorted(maps.Keys(tx.tables)) {
		if t := tx.tables[id]; t.Definition.Retention > 0 {
			tx.startCutoffPeriod(t, t.getCutoff(previousTime))
		}
	}
}

// RecordTime says whether a majority of the clocks confirms the catalog time. If not, the cutoffs stop advancing.
type RecordTime struct {
	IsConfirmed bool `cbor:"1,keyasint,omitempty"`
}

func (c *RecordTime) apply(tx *transaction) (any, error) {
	tx.setTimeConfirmed(c.IsConfirmed)
	return nil, nil
}

// ResetTime is the only command that moves the catalog time back. It is for an operator, after most
// clocks were ahead together. The records that expired because of that are restored, unless they are purged.
type ResetTime struct {
	MajorityTime int64 `cbor:"1,keyasint"`
}

func (c *ResetTime) apply(tx *transaction) (any, error) {
	previousTime := tx.now
	tx.setTime(c.MajorityTime)
	tx.truncateTimeSteps()
	tx.startCutoffPeriods(previousTime)
	return nil, nil
}
