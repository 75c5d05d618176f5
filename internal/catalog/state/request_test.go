package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// applyAttempt applies an attempt of request 1 that was sent at sendTime.
func (f *fixture) applyAttempt(sendTime time.Time, command Command) error {
	return f.machine.Apply(f.store, Proposal{Time: f.now, RequestID: 1, RequestTime: sendTime.UnixMicro(), Command: command}.Encode()).(Result).err
}

func TestFailedRequestCannotSucceedLater(t *testing.T) {
	f, drop := newFixture(t, 0, nil), &DropTable{Name: "staging"}
	firstErr := f.applyAttempt(f.now, drop)
	run[any](f, &CreateTable{Name: "staging", Columns: testColumns})
	err := f.applyAttempt(f.now, drop)
	require.EqualError(t, err, firstErr.Error())
	require.Equal(t, errcode.NotFound, errcode.Get(err))
	require.Len(t, f.machine.listTables(), 2)
}

func TestFailedRequestOfVersion2IsAppliedAgain(t *testing.T) {
	f, drop := newFixture(t, 0, nil), &DropTable{Name: "staging"}
	require.Error(t, f.applyVersion2(1, drop).err)
	require.NoError(t, f.applyVersion2(2, &CreateTable{Name: "staging", Columns: testColumns}).err)
	require.NoError(t, f.applyVersion2(1, drop).err)
}

func TestRequestIsRefusedOnceItsResultIsDeleted(t *testing.T) {
	f, drop := newFixture(t, 0, nil), &DropTable{Name: testTable}
	sendTime := f.now
	require.NoError(t, f.applyAttempt(sendTime, drop))
	run[any](f, &CreateTable{Name: testTable, Columns: testColumns})

	f.now = f.now.Add(40 * day)
	run[any](f, &Sweep{})
	require.NoError(t, f.applyAttempt(sendTime, drop), "a step of the clocks deletes no result")
	f.advanceUptime(requestLifetime + time.Second)
	run[any](f, &Sweep{})
	require.Zero(t, countKeys(f.store, requestPrefix))
	require.ErrorIs(t, f.applyAttempt(sendTime, drop), ErrLateRequest)
	require.Len(t, f.machine.listTables(), 1)
}

func TestLateAttemptDoesNotSettleItsRequest(t *testing.T) {
	f, drop := newFixture(t, 0, nil), &DropTable{Name: testTable}
	require.ErrorIs(t, f.applyAttempt(f.now.Add(-time.Hour), drop), ErrLateRequest)
	require.NoError(t, f.applyAttempt(f.now, drop))
	require.Empty(t, f.machine.listTables())
}

func TestDelayedEarlyPurgeKeepsALaterDrop(t *testing.T) {
	f := newFixture(t, 2, nil)
	f.writeExtent(0)
	run[any](f, &DropTable{Name: testTable})
	planPurge := func() Command { return f.machine.PlanEarlyPurge([]snapshot.WorkerID{0}, f.now.UnixMicro()).Command }
	delayed := planPurge()
	run[any](f, &UndropTable{Name: testTable})
	run[any](f, &DropTable{Name: testTable})
	f.requireError(errcode.Conflict, delayed)
	require.EqualValues(t, 1, run[catalog.Purge](f, planPurge()).ExtentCount)
}
