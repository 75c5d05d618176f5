package aggregate

import (
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

func isTextExtreme(call plan.Aggregate) bool {
	return (call.Function == plan.Min || call.Function == plan.Max) && call.Column.Type == value.Text
}

// HasTextExtremes reports whether the states of t can refer to long texts, so that their updates need CountExtremeBytes and AddExtremeBytes.
func (t *Table) HasTextExtremes() bool { return t.hasTextExtremes }

// CountExtremeBytes returns the size of the texts that states, which belong to t, refer to.
func (t *Table) CountExtremeBytes(states []State) (byteCount int) {
	for index := 0; t.hasTextExtremes && index < len(states); index++ {
		byteCount += len(states[index].extreme)
	}
	return byteCount
}

// AddExtremeBytes adds the growth of CountExtremeBytes during an update to GetMemoryBytes.
func (t *Table) AddExtremeBytes(growthBytes int) error {
	if growthBytes == 0 {
		return nil
	}
	t.extremeBytes += growthBytes
	return t.coverGroups(0)
}
