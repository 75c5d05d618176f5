package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/batch"
)

func TestTimeStepEndsNoLifetimeWithinTheUndoPeriod(t *testing.T) {
	for _, isReset := range []bool{true, false} {
		f := newFixture(t, 2, nil)
		batches := []catalog.BatchSummary{{Identity: catalog.NewKeyIdentity("key", batch.Digest{1}), RecordCount: 1}}
		f.commit(f.openExtent(0).Extent, 0, batches...)
		receipt := &StoreReceiptPart{ID: ReceiptID{Time: uint64(f.now.UnixMicro())}, Body: []byte("receipt")}
		run[any](f, receipt)
		requireRemembered := func(expected bool) {
			t.Helper()
			run[any](f, &Sweep{})
			require.Equal(t, expected, receipt.IsStored(f.store))
			require.Equal(t, expected, f.machine.CheckBatches(f.store, f.table, batches, f.now)[0].Outcome == catalog.Duplicate)
		}
		const step = 20 * 365 * day
		f.now = f.now.Add(step)
		requireRemembered(true)
		f.advanceUptime(catalog.UndoPeriod - time.Minute)
		requireRemembered(true)
		if isReset {
			f.now = f.now.Add(-step)
			run[any](f, &ResetTime{MajorityTime: f.now.UnixMicro()})
		}
		f.advanceUptime(time.Minute)
		requireRemembered(isReset)
	}
}
