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

// RunQuery runs sql, and fails the test if that returns an error.
func RunQuery(t testing.TB, api *client.Client, sql string) *client.QueryResponse {
	t.Helper()
	return SendQuery(t, api, client.QueryRequest{SQL: sql})
}

// SendQuery sends request, and fails the test if that returns an error.
func SendQuery(t testing.TB, api *client.Client, request client.QueryRequest) *client.QueryResponse {
	t.Helper()
	response, err := api.Query(t.Context(), request)
	require.NoError(t, err, request.SQL)
	return response
}

// WaitForStatus polls until the cluster's status satisfies condition.
func WaitForStatus(t testing.TB, api *client.Client, condition func(*client.Status) bool) {
	t.Helper()
	require.Eventually(t, func() bool {
		status, err := api.GetStatus(t.Context())
		return err == nil && condition(status)
	}, ConvergenceTimeout, PollInterval)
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
