package state

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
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

func TestBatchWhoseKeyAnEarlierReleaseDeletedStaysRefusedAfterItsRetraction(t *testing.T) {
	f, identity := newFixture(t, 2, nil), identityMakers["key"](1, 1)
	f.writeLegacyIdentity(identityMakers["key"](1, 0))
	original, recordTime := f.checkIdentity(identity).Original, f.now
	f.advanceUptime(catalog.KeyLifetime)
	require.NoError(t, f.applyVersion2(0, &Sweep{}).err)
	run[catalog.Retraction](f, &RetractBatch{Table: testTable, Batch: original})
	knownbug.ExpectFailure(t, errBatchStored.Error(), f.checkRefusal(identity, recordTime))
}

func TestExpiredBatchStaysRefusedAfterALongerRetention(t *testing.T) {
	f, identity := newFixture(t, 2, nil), identityMakers["key"](1, 1)
	recordTime := f.now.Add(-2 * time.Hour)
	run[any](f, &SetRetention{Table: testTable, Retention: time.Hour})
	require.NoError(t, f.checkRefusal(identity, recordTime))
	run[any](f, &SetRetention{Table: testTable, Retention: 3 * time.Hour})
	knownbug.ExpectFailure(t, errBatchStored.Error(), f.checkRefusal(identity, recordTime))
}
