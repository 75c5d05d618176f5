package state

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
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
		{&AcceptRejects{Acceptance: catalog.RejectAcceptance{Table: testTable, CountByLoad: map[string]uint64{"accepted": 1}}}, 2},
		{&AcceptRejects{Acceptance: catalog.RejectAcceptance{Table: testTable, ExpiredBefore: new(int64(1))}}, 2},
		{&AcceptRejects{Acceptance: catalog.RejectAcceptance{Table: testTable, ExpiredBefore: new(int64(2))}}, math.MinInt64},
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

func TestReportedTimeIsBoundedByTheCutoff(t *testing.T) {
	for name, testCase := range map[string]struct {
		age, laterRetention, expectedLead time.Duration
		isQuarantined                     bool
	}{
		"old refused record":                  {age: 100 * time.Hour, laterRetention: time.Hour},
		"refused record after the cutoff":     {laterRetention: time.Hour},
		"refusal before a longer retention":   {age: 2 * time.Hour, laterRetention: 3 * time.Hour},
		"quarantined record after the cutoff": {laterRetention: time.Hour, expectedLead: maxCutoffLead + time.Microsecond, isQuarantined: true},
	} {
		f := newFixture(t, 2, new(newReplica(t)))
		run[any](f, &SetRetention{Table: testTable, Retention: time.Hour})
		expected := subtractRetention(f.now.UnixMicro(), time.Hour) + testCase.expectedLead.Microseconds()
		run[any](f, &SetRetention{Table: testTable, Retention: testCase.laterRetention})
		report := catalog.ExpiredTimeReport{Table: testTable, Time: f.now.Add(-testCase.age).UnixMicro(), IsQuarantined: testCase.isQuarantined}
		run[any](f, &RecordExpiredTime{Report: report})
		run[any](f, &SetRetention{Table: testTable})
		require.Equal(t, expected, f.getView(f.takeSnapshot()).GetCompleteSince(), name)
	}
}

func TestUpgradeBoundsTheTimesOfRejectsThatAreNoLongerStored(t *testing.T) {
	for _, isPurged := range []bool{false, true} {
		f := newFixture(t, 2, nil)
		run[any](f, &SetRetention{Table: testTable, Retention: time.Hour})
		if isPurged {
			f.quarantineRecord()
			run[any](f, &DropTable{Name: testRejectsTable})
			run[any](f, &PurgeTable{Name: testRejectsTable, IsDropped: true})
			f.now = f.now.Add(2 * catalog.UndoPeriod)
			f.enforceRetention()
		} else {
			require.True(t, f.commitRangeWithRejects("file", 0, 1, nil))
			run[any](f, &RetractBatch{Table: testRejectsTable, Batch: catalog.BatchID{Extent: f.getRejectsView().Manifest.Extents[0].ID}})
		}
		f.machine.HasQuarantinedTimes = false // Release 0.4.0 has no such field.
		require.Equal(t, new(subtractRetention(f.now.UnixMicro(), time.Hour)), f.getView(f.takeSnapshot()).missingBefore)
	}
}

func TestRetractionOfABatchWithoutALoadClearsItsQuarantinedTime(t *testing.T) {
	f := newFixture(t, 2, nil)
	run[any](f, &SetRetention{Table: testTable, Retention: time.Hour})
	run[any](f, &RecordExpiredTime{Report: catalog.ExpiredTimeReport{Table: testTable, IsQuarantined: true}})
	f.quarantineRecord()
	batch := catalog.BatchID{Extent: f.getView(f.takeSnapshot()).Manifest.Extents[0].ID}
	require.EqualValues(t, 1, run[catalog.Retraction](f, &RetractBatch{Table: testTable, Batch: batch}).RejectCount)
	var err error
	if completeSince := f.getView(f.takeSnapshot()).GetCompleteSince(); completeSince != math.MinInt64 {
		err = fmt.Errorf("the table is complete only from %d", completeSince)
	}
	knownbug.ExpectFailure(t, "complete only from", err)
}
