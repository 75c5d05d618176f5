package catalog

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPartitionCountsEveryGapAndListsTheLatest(t *testing.T) {
	var partition *Partition
	for index := range MaxListedGaps + 2 {
		partition = (&PartitionUpdate{Gap: strconv.Itoa(index)}).Apply(partition, 1)
	}
	partition = new(PartitionUpdate).Apply(partition, 1)
	assert.EqualValues(t, MaxListedGaps+2, partition.GapCount)
	require.Len(t, partition.Gaps, MaxListedGaps)
	assert.Equal(t, "2", partition.Gaps[0])
	assert.Equal(t, LoadGap, partition.GetLoadState())
	assert.Equal(t, LoadIncomplete, (&PartitionUpdate{AcceptsGaps: true}).Apply(partition, 1).GetLoadState(), "it has never caught up")
}

func TestCaughtUpTimeIsNeitherInTheFutureNorLostByARestart(t *testing.T) {
	partition := (&PartitionUpdate{PartitionProgress: PartitionProgress{CaughtUpTime: 900}}).Apply(nil, 100)
	assert.EqualValues(t, 100, partition.CaughtUpTime)
	assert.EqualValues(t, 100, new(PartitionUpdate).Apply(partition, 200).CaughtUpTime)
}

func TestGapMustAdvanceItsLoad(t *testing.T) {
	_, err := NewLoadIdentity(LoadRange{ID: "a", StartOffset: 1, EndOffset: 1, Partition: &PartitionUpdate{Gap: "deleted"}})
	require.ErrorContains(t, err, "a gap in an empty range")
}
