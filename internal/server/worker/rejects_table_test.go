package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/replication"
)

func TestQuarantinedRecordsThatAreSentWithoutQuarantineAreNoDuplicate(t *testing.T) {
	runPerIdentity(t, "added column", func(t *testing.T, c *cluster, identity Identity) {
		c.writeBatch(testRequest{"on_error=quarantine", regionLine}, identity)
		c.addColumn(regionColumn)
		_, err := c.worker.WriteBatch(t.Context(), c.newBatchRequest(testRequest{body: regionLine}, identity))
		if identity.ByContent {
			require.NoError(t, err)
			require.Equal(t, 1, c.countStoredRecords(tableName))
		} else {
			require.Equal(t, errcode.Conflict, errcode.Get(err))
		}
	})
}

func TestRejectForWhichAGeneratedColumnFailsIsStored(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.writeBatch(testRequest{"on_error=quarantine", "bad\n"}, Identity{Key: "a"})
		column := schema.Column{Name: "ratio", Type: value.Bigint, GeneratedAs: "1 / (line - 2)"}
		_, err := c.coordinator.AddColumn(t.Context(), rejectsTableName, column, false)
		require.NoError(t, err)
		c.writeBatch(testRequest{"on_error=quarantine", "bad\n"}, Identity{Key: "b"})
		_, err = c.worker.WriteBatch(t.Context(), c.newBatchRequest(testRequest{"on_error=quarantine", plainLine + "bad\n"}, Identity{Key: "c"}))
		require.NoError(t, err)
		require.Equal(t, 3, c.countStoredRecords(rejectsTableName))
		require.Equal(t, 1, c.countStoredRecords(tableName))
	})
}

func TestBatchIsNotCommittedAfterItsRejectsAreDropped(t *testing.T) {
	runPerIdentity(t, "drop before the commit", func(t *testing.T, c *cluster, identity Identity) {
		request := testRequest{"on_error=quarantine", plainLine + "bad\n"}
		attempt, table := c.newWrite(request, identity), c.getTable()
		parsed, err := attempt.parse(t.Context(), table.Schema, attempt.Options)
		require.NoError(t, err)
		bound, err := identity.bind(parsed, "")
		require.NoError(t, err)
		rejects, err := attempt.storeRejects(t.Context(), table, parsed.Rejects)
		require.NoError(t, err)
		require.NoError(t, c.coordinator.DropTable(t.Context(), rejectsTableName, false))
		_, err = c.worker.log.Append(t.Context(), replication.AppendRequest{Table: table.Schema, Batch: parsed.Batch, Identity: bound.WithRejects(rejects)})
		require.Equal(t, errcode.NotFound, errcode.Get(err), "write.run repeats an attempt that fails with this code")
		c.writeBatch(request, identity)
		require.Equal(t, 1, c.countStoredRecords(rejectsTableName))
		require.Equal(t, 1, c.countStoredRecords(tableName))
	})
}
