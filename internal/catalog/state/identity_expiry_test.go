package state

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
)

var errBatchStored = errors.New("the batch was stored")

// checkRefusal returns errBatchStored if the catalog commits a batch with a record at recordTime.
func (f *fixture) checkRefusal(identity catalog.Identity, recordTime time.Time) error {
	group := &catalog.Group{
		Extent: f.openExtent(0).Extent, Batches: []catalog.BatchSummary{{Identity: identity, RecordCount: 1}},
		MinTime: recordTime.UnixMicro(), MaxTime: recordTime.UnixMicro(),
	}
	if run[[]*catalog.CommitReply](f, &CommitGroups{Groups: []*catalog.Group{group}})[0].Status == catalog.Committed {
		return errBatchStored
	}
	return nil
}

// A refusal stores no identity, so a delayed copy of the request cannot be told from a deliberate retry.
func TestExpiredBatchIsStoredOnceAfterALongerRetention(t *testing.T) {
	f, identity := newFixture(t, 2, nil), identityMakers["key"](1, 1)
	recordTime := f.now.Add(-2 * time.Hour)
	run[any](f, &SetRetention{Table: testTable, Retention: time.Hour})
	require.NoError(t, f.checkRefusal(identity, recordTime))
	run[any](f, &SetRetention{Table: testTable, Retention: 3 * time.Hour})
	require.ErrorIs(t, f.checkRefusal(identity, recordTime), errBatchStored)
	require.Equal(t, catalog.Duplicate, f.checkIdentity(identity).Outcome)
}
