package compatibility

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

const alteredTableSQL = "SELECT * FROM altered ORDER BY id"

var (
	batchBeforeAddColumn = client.BatchRequest{Table: "altered", ContentType: client.ContentTypeCSV, IdempotencyKey: "before", Body: []byte("id\n1\n")}
	batchAfterAddColumn  = client.BatchRequest{Table: "altered", ContentType: client.ContentTypeCSV, IdempotencyKey: "after", Body: []byte("id,note\n2,added\n")}
	batchOfDroppedTable  = client.BatchRequest{Table: "dropped", ContentType: client.ContentTypeCSV, IdempotencyKey: "dropped", Body: []byte("id\n3\n")}
)

// writeSchemaChanges leaves a table with an added column and a dropped table, and returns the receipt of alteredTableSQL.
func writeSchemaChanges(t *testing.T, coordinator *client.Client) (receipt string) {
	for _, step := range []struct {
		sql   string
		batch client.BatchRequest
	}{
		{"CREATE TABLE altered (id bigint)", batchBeforeAddColumn},
		{"ALTER TABLE altered ADD COLUMN note text", batchAfterAddColumn},
		{"CREATE TABLE dropped (id bigint)", batchOfDroppedTable},
	} {
		clustertest.SendQuery(t, coordinator, client.QueryRequest{SQL: step.sql})
		_, err := coordinator.WriteBatch(t.Context(), step.batch)
		require.NoError(t, err)
	}
	clustertest.RunQuery(t, coordinator, "DROP TABLE dropped")
	return clustertest.RunQuery(t, coordinator, alteredTableSQL).Receipt
}

// checkSchemaChanges checks what writeSchemaChanges left, which the fixture of 0.1.0 does not have.
func (f *openedFixture) checkSchemaChanges(t *testing.T) {
	if f.AlteredTableReceipt == "" {
		return
	}
	receipt, err := f.client.GetReceipt(t.Context(), f.AlteredTableReceipt)
	require.NoError(t, err)
	for _, snapshot := range []string{"", receipt.Snapshot} {
		answer := clustertest.SendQuery(t, f.client, client.QueryRequest{SQL: alteredTableSQL, Snapshot: snapshot})
		require.Len(t, answer.Rows, 2)
		require.Equal(t, receipt.AnswerDigest, client.ComputeAnswerDigest(answer.Rows))
	}

	_, err = f.client.UndropTable(t.Context(), "dropped", "")
	require.NoError(t, err)
	require.Equal(t, []string{"3"}, clustertest.FormatRows(clustertest.RunQuery(t, f.client, "SELECT id FROM dropped"), " "))
	for _, request := range []client.BatchRequest{batchAfterAddColumn, batchOfDroppedTable} {
		response, err := f.client.WriteBatch(t.Context(), request)
		require.NoError(t, err)
		require.True(t, response.Duplicate, "key %q", request.IdempotencyKey)
	}
}
