package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/storage/replication"
)

// writeLegacyBatch stores the records of request without a digest of the request, as releases before 0.3.0 did.
func (c *cluster) writeLegacyBatch(request testRequest, identity Identity) catalog.BatchID {
	attempt, table := c.newWrite(request, identity), c.getTable().Schema
	parsed, err := attempt.parse(c.t.Context(), table, attempt.Options)
	require.NoError(c.t, err)
	legacyIdentity, err := identity.bind(parsed, "")
	require.NoError(c.t, err)
	appended, err := c.worker.log.Append(c.t.Context(), replication.AppendRequest{Table: table, Batch: parsed.Batch, Identity: legacyIdentity})
	require.NoError(c.t, err)
	return appended.Batch
}

func (c *cluster) writeAfterUpgrade(request testRequest, identity Identity) (*BatchResult, error) {
	table := c.getTable()
	table.HasLegacyIdentities = true
	return c.newWrite(request, identity).parseAndStore(c.t.Context(), table)
}

func TestRequestWithTheRecordsOfALegacyBatchIsNotStored(t *testing.T) {
	for name, test := range map[string]struct {
		request        testRequest
		discardsFields bool
	}{
		"all fields stored": {testRequest{body: plainLine}, false},
		"ignored field":     {testRequest{"ignore=*", regionLine}, true},
		"access log":        {testRequest{"log_format=combined", logLine}, true},
	} {
		runPerIdentity(t, name, func(t *testing.T, c *cluster, identity Identity) {
			original := c.writeLegacyBatch(test.request, identity)
			retry, err := c.writeAfterUpgrade(test.request, identity)
			if identity.ByContent && test.discardsFields {
				require.Equal(t, errcode.Conflict, errcode.Get(err))
				require.ErrorContains(t, err, original.String())
			} else {
				require.NoError(t, err)
				require.True(t, retry.Duplicate)
				require.Equal(t, original, retry.Batch)
			}
			require.Equal(t, 1, c.countStoredRecords(tableName))
		})
	}
}

func TestKeyedRetryOfALegacyBatchThatNowParsesDifferentlyConflicts(t *testing.T) {
	for _, identity := range []Identity{{Key: "a"}, {ProducerID: "p"}} {
		runCluster(t, func(t *testing.T, c *cluster) {
			request := testRequest{"ignore=*", regionLine}
			c.writeLegacyBatch(request, identity)
			c.addColumn(regionColumn)
			_, err := c.writeAfterUpgrade(request, identity)
			require.Equal(t, errcode.Conflict, errcode.Get(err))
			require.Equal(t, 1, c.countStoredRecords(tableName))
		})
	}
}
