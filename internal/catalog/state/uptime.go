package state

import (
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
)

// The periods in which an operator can undo a mistake, or a client can repeat a request, are measured in uptime:
// the catalog time without its steps. Neither an outage nor a forward step of most clocks can thus end them.

// maxTimeStepCount bounds header.TimeSteps.
const maxTimeStepCount = 256

// timeStep is an advance of the catalog time by more than maxTimeStep, in microseconds since the Unix epoch.
type timeStep struct {
	_          struct{} `cbor:",toarray"`
	Start, End int64
}

// addTimeStep records the advance from start to end, if it is a step.
func (tx *transaction) addTimeStep(start, end int64) {
	if tx.version < version3 || end-start <= maxTimeStep.Microseconds() {
		return
	}
	undoStart := tx.getUndoStart(start)
	steps := slices.DeleteFunc(tx.TimeSteps, func(step timeStep) bool { return step.End < undoStart })
	if len(steps) == maxTimeStepCount {
		// Omitting the uptime between two steps only lengthens the periods.
		steps[1].Start, steps = steps[0].Start, steps[1:]
	}
	steps = append(steps, timeStep{Start: start, End: end})
	tx.TimeSteps = steps
}

// truncateTimeSteps removes the parts of the steps that lie after the catalog time, which has moved back.
func (tx *transaction) truncateTimeSteps() {
	tx.TimeSteps = slices.DeleteFunc(tx.TimeSteps, func(step timeStep) bool { return step.Start >= tx.now })
	for index := range tx.TimeSteps {
		tx.TimeSteps[index].End = min(tx.TimeSteps[index].End, tx.now)
	}
}

// subtractUptime returns the latest time that lies uptime before now. uptime is at most catalog.UndoPeriod.
func (m *Machine) subtractUptime(now int64, uptime time.Duration) int64 {
	if m.Time != 0 && now-m.Time > maxTimeStep.Microseconds() {
		now = m.Time // The next command will record this step.
	}
	start := now - uptime.Microseconds()
	for _, step := range slices.Backward(m.TimeSteps) {
		if step.End <= start {
			break
		}
		start -= step.End - step.Start
	}
	return start
}

// getUndoStart returns the latest time of an expiry or a drop whose undo period has ended at now.
func (m *Machine) getUndoStart(now int64) int64 { return m.subtractUptime(now, catalog.UndoPeriod) }

// getLifetimeClock returns the time against which the lifetimes of keys and receipts
// are measured: now, without the steps that an operator can still undo with ResetTime.
func (m *Machine) getLifetimeClock(now int64) int64 {
	return m.getUndoStart(now) + catalog.UndoPeriod.Microseconds()
}

// getUndoEnd returns the end of the undo period that began at start, if no further step occurs.
func (m *Machine) getUndoEnd(start int64) int64 {
	end := start + catalog.UndoPeriod.Microseconds()
	for _, step := range m.TimeSteps {
		if start < step.End && step.Start < end {
			end += step.End - max(step.Start, start)
		}
	}
	return end
}
