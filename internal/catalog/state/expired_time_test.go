package state

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
)

func TestQuarantinedTimeLastsUntilItsLoadIsRetractedOrAccepted(t *testing.T) {
	f := newFixture(t, 2, new(newReplica(t)))
	run[any](f, &SetRetention{Table: testTable, Retention: time.Hour})
	expectedBySnapshot := map[catalog.Snapshot]int64{f.takeSnapshot(): math.MinInt64}
	for index, load := range []string{"", "accepted", "retracted"} {
		if load != "" {
			require.True(t, f.commitRangeWithRejects(load, 0, 1, nil))
		}
		run[any](f, &RecordExpiredTime{Report: catalog.ExpiredTimeReport{Table: testTable, Time: int64(index), IsQuarantined: true, Load: load}})
	}
	for _, step := range []struct {
		command       Command
		completeSince int64
	}{
		{&SetRetention{Table: testTable}, 3},
		{&RetractLoad{Table: testTable, Load: "retracted"}, 2},
		{&AcceptRejects{Acceptance: catalog.RejectAcceptance{Table: testTable, CountByLoad: map[string]uint64{"accepted": 0}}}, 2},
		{&AcceptRejects{Acceptance: catalog.RejectAcceptance{Table: testTable, CountByLoad: map[string]uint64{"accepted": 1}}}, 1},
		{&AcceptRejects{Acceptance: catalog.RejectAcceptance{Table: testTable, IncludesExpired: true}}, math.MinInt64},
	} {
		run[any](f, step.command)
		expectedBySnapshot[f.takeSnapshot()] = step.completeSince
	}
	for taken, expected := range expectedBySnapshot {
		require.Equal(t, expected, f.getView(taken).GetCompleteSince(), "snapshot %d", taken.ID)
	}
}

func TestUpgradeBoundsTheTimesOfRejectsByTheCutoffOfTheirCommit(t *testing.T) {
	for _, isRetentionFirst := range []bool{false, true} {
		f := newFixture(t, 2, nil)
		expected := int64(math.MinInt64)
		if isRetentionFirst {
			run[any](f, &SetRetention{Table: testTable, Retention: time.Hour})
			expected = subtractRetention(f.now.UnixMicro(), time.Hour)
		}
		f.quarantineRecord()
		f.now = f.now.Add(time.Minute)
		run[any](f, &SetRetention{Table: testTable, Retention: 2 * time.Hour})
		before := f.takeSnapshot()
		f.machine.HasQuarantinedTimes = false // Release 0.4.0 has no such field.
		require.Equal(t, expected, f.getView(f.takeSnapshot()).GetCompleteSince())
		require.EqualValues(t, math.MinInt64, f.getView(before).GetCompleteSince())
	}
}
