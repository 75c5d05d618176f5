package clustertest

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
)

// NewClient returns a client of nodes, which replace config.Servers, and closes it when the test ends.
func NewClient(t testing.TB, config client.Config, nodes ...localcluster.Node) *client.Client {
	t.Helper()
	config.Servers = localcluster.ListURLs(nodes)
	result, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(result.Close)
	return result
}

// Null is how FormatRows writes a NULL.
const Null = "NULL"

// FormatRows returns each row of response with separator between its values.
func FormatRows(response *client.QueryResponse, separator string) (rows []string) {
	for _, row := range response.Rows {
		texts := make([]string, len(row))
		for index, text := range row {
			if texts[index] = Null; text != nil {
				texts[index] = *text
			}
		}
		rows = append(rows, strings.Join(texts, separator))
	}
	return rows
}
