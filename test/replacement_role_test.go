package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

func TestWriteTokenCannotAdvanceAReplacement(t *testing.T) {
	t.Parallel()
	c := startTenantCluster(t)
	writer := c.newClient(t, c.createToken(t, "--role", "write"))
	sendRange := func(api *client.Client, loadID string, startOffset uint64, attributes *client.LoadAttributes) error {
		request := newRequestsBatch("w0", generateRequests(2, 1, "acme"))
		request.Load = &client.LoadRange{ID: loadID, StartOffset: startOffset, EndOffset: startOffset + 1, Attributes: attributes}
		_, err := api.WriteBatch(t.Context(), request)
		return err
	}
	require.NoError(t, sendRange(writer, "original", 0, nil))
	require.NoError(t, sendRange(c.client, "correction", 0, &client.LoadAttributes{State: client.LoadIncomplete, Replaces: "original"}))
	require.ErrorContains(t, sendRange(writer, "correction", 1, nil), "only the role admin")
	require.NoError(t, sendRange(c.client, "correction", 1, nil))
}
