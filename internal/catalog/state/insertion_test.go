package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
)

var insertionFailure = &Failure{Code: errcode.Aborted, Message: "canceled"}

// settleInsertion applies an attempt of INSERT 1 that was sent at sendTime, as the release with the given format version does.
func (f *fixture) settleInsertion(version int, sendTime time.Time, failure *Failure) (Insertion, error) {
	command := &SettleRequest{Insertion: &Insertion{Table: f.table, Time: f.now.UnixMicro()}, Failure: failure}
	proposal := Proposal{Time: f.now, RequestID: 1, RequestTime: sendTime.UnixMicro(), Command: command, Version: version}
	return GetValue[Insertion](f.machine.Apply(f.store, proposal.Encode()).(Result))
}

func (f *fixture) commitInsertion() (catalog.BatchID, catalog.CommitStatus) {
	extent := f.openExtent(0).Extent
	summary := catalog.BatchSummary{RecordCount: 1, Identity: catalog.NewKeyIdentity("insert-1", [16]byte{1})}
	return catalog.BatchID{Extent: extent}, f.commit(extent, 0, summary).Status
}

func TestInsertionOfVersion4KeepsItsBatchAfterAFailedRepeat(t *testing.T) {
	f := newFixture(t, 2, nil)
	expected, err := f.settleInsertion(version4, f.now, nil)
	require.NoError(t, err)
	expected.Batch, _ = f.commitInsertion()
	f.now = f.now.Add(time.Second)
	actual, err := f.settleInsertion(formatVersion, f.now, insertionFailure)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	run[any](f, &DropTable{Name: testTable})
	run[any](f, &PurgeTable{Name: testTable, IsDropped: true})
	f.enforceRetention()
	run[any](f, &Sweep{})
	require.Zero(t, countKeys(f.store, identityPrefix))
	actual, err = f.settleInsertion(formatVersion, f.now, insertionFailure)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestFailedInsertionBlocksItsCommitUntilItsRequestIDIsReused(t *testing.T) {
	f := newFixture(t, 2, nil)
	_, err := f.settleInsertion(formatVersion, f.now, insertionFailure)
	require.Equal(t, errcode.Aborted, errcode.Get(err))
	f.advanceUptime(requestLifetime + time.Second)
	run[any](f, &Sweep{})
	_, status := f.commitInsertion()
	require.Equal(t, catalog.Rejected, status)

	_, err = f.settleInsertion(formatVersion, f.now, nil)
	require.NoError(t, err)
	_, status = f.commitInsertion()
	require.Equal(t, catalog.Committed, status)
}

func TestLateAttemptDoesNotContinueAnInsertion(t *testing.T) {
	f := newFixture(t, 2, nil)
	sendTime := f.now
	_, err := f.settleInsertion(formatVersion, sendTime, nil)
	require.NoError(t, err)
	f.advanceUptime(time.Hour)
	_, err = f.settleInsertion(formatVersion, sendTime, nil)
	require.ErrorIs(t, err, ErrLateRequest)
}
