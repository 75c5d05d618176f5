package aggregate

import (
	"encoding/binary"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// In a Table, plan.Collect lists physical int64s in any order. Its user can tell from a count whether it has all of a group's values.
const collectedBytes = 8

// CollectedRun is some numbers of a Collect. A state links its runs, so that adding one copies nothing.
type CollectedRun struct {
	encoded []byte
	next    *CollectedRun
}

// NewCollectedRuns returns the runs of numbers that end at the given offsets.
func NewCollectedRuns(numbers []int64, ends []uint32) []CollectedRun {
	runs, encoded := make([]CollectedRun, len(ends)), make([]byte, 0, collectedBytes*len(numbers))
	for index, end := range ends {
		start := len(encoded)
		for _, number := range numbers[start/collectedBytes : end] {
			encoded = binary.LittleEndian.AppendUint64(encoded, uint64(number))
		}
		runs[index].encoded = encoded[start:]
	}
	return runs
}

// AddRun adds run to a Collect, which owns it from then on.
func (s *State) AddRun(run *CollectedRun) { s.collected, run.next, s.isValid = run, s.collected, true }

func (r *CollectedRun) countBytes() (byteCount int) {
	for ; r != nil; r = r.next {
		byteCount += len(r.encoded)
	}
	return byteCount
}

func (r *CollectedRun) appendAll(buffer []byte) []byte {
	for ; r != nil; r = r.next {
		buffer = append(buffer, r.encoded...)
	}
	return buffer
}

// AppendCollected appends the numbers in the result of a Collect.
func AppendCollected(numbers []int64, result value.Value) []int64 {
	for encoded := result.Key; len(encoded) >= collectedBytes; encoded = encoded[collectedBytes:] {
		numbers = append(numbers, int64(binary.LittleEndian.Uint64([]byte(encoded[:collectedBytes]))))
	}
	return numbers
}

// CountGroups returns the number of groups.
func (t *Table) CountGroups() int { return t.keys.CountKeys() }

// DiscardCollected empties every Collect.
func (t *Table) DiscardCollected() {
	for index, call := range t.aggregates {
		for group := 0; call.Function == plan.Collect && group < t.CountGroups(); group++ {
			t.getStates(group)[index] = State{}
		}
	}
}
