package worker

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestRetryWithAnotherOnErrorStoresNoRecordTwice(t *testing.T) {
	const quarantine = "&on_error=quarantine"
	for name, test := range map[string]struct {
		first, retry  string
		addedType     value.Type
		expectedCode  errcode.Code
		expectedCount int
	}{
		"with quarantine":                   {"ignore=*", "ignore=*" + quarantine, value.Text, "", 2},
		"without quarantine":                {"ignore=*" + quarantine, "ignore=*", value.Text, "", 2},
		"invalid value, with quarantine":    {"ignore=*", "ignore=*" + quarantine, value.Bigint, "", 2},
		"invalid value, without quarantine": {"ignore=*" + quarantine, "ignore=*", value.Bigint, "", 2},
		"reject that has become valid":      {quarantine, "", value.Text, errcode.Conflict, 1},
		"reject that is still invalid":      {quarantine, "", value.Bigint, errcode.InvalidInput, 1},
	} {
		runPerIdentity(t, name, func(t *testing.T, c *cluster, identity Identity) {
			c.writeBatch(testRequest{test.first, plainLine + regionLine}, identity)
			c.addColumn(schema.Column{Name: "region", Type: test.addedType})
			retry, err := c.worker.WriteBatch(t.Context(), c.newBatchRequest(testRequest{test.retry, plainLine + regionLine}, identity))
			require.Equal(t, test.expectedCode, errcode.Get(err), "error: %v", err)
			require.True(t, err != nil || retry.Duplicate)
			require.Equal(t, test.expectedCount, c.countStoredRecords(tableName))
			require.Equal(t, 2-test.expectedCount, c.countStoredRecords(rejectsTableName))
		})
	}
}

func TestResentQuarantinedBodyIsStoredOnce(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const body = `{"response_bytes": 0, "region": "eu"}`
		identity := Identity{ByContent: true}
		first := c.writeBatch(testRequest{"on_error=quarantine", body}, identity)
		c.addColumn(regionColumn)
		resent := c.writeBatch(testRequest{body: body}, identity)
		require.Equal(t, resent.Batch, c.writeBatch(testRequest{body: body}, identity).Batch)
		c.addColumn(schema.Column{Name: "ratio", Type: value.Bigint, GeneratedAs: "1 / response_bytes"})
		require.Equal(t, resent.Batch, c.writeBatch(testRequest{body: body}, identity).Batch)
		require.Equal(t, first.Batch, c.writeBatch(testRequest{"on_error=quarantine", body}, identity).Batch)
		require.Equal(t, 1, c.countStoredRecords(tableName))
	})
}

func TestExpiredRejectsThatAreSentWithoutQuarantineAreNoDuplicate(t *testing.T) {
	runPerIdentity(t, "longer retention", func(t *testing.T, c *cluster, identity Identity) {
		body := fmt.Sprintf(`{"ts": %d}`, time.Now().Add(-2*time.Hour).Unix())
		_, err := c.coordinator.SetRetention(t.Context(), tableName, time.Hour)
		require.NoError(t, err)
		require.Equal(t, 1, c.writeBatch(testRequest{"on_error=quarantine", body}, identity).RejectedCount)
		_, err = c.coordinator.SetRetention(t.Context(), tableName, 3*time.Hour)
		require.NoError(t, err)
		_, err = c.worker.WriteBatch(t.Context(), c.newBatchRequest(testRequest{body: body}, identity))
		if identity.ByContent { // The first request stored no record, so storing them now counts none twice.
			require.NoError(t, err)
			require.True(t, c.writeBatch(testRequest{body: body}, identity).Duplicate)
			require.Equal(t, 1, c.countStoredRecords(tableName))
			return
		}
		require.Equal(t, errcode.Conflict, errcode.Get(err))
		require.ErrorContains(t, err, "with a new Idempotency-Key")
	})
}
