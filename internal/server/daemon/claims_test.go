package daemon_test

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestLoadsAreFoundByTheirProvenanceAndReadAlone(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	ctx, futureTime := t.Context(), time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)
	times := client.TimeRange{Oldest: -1_000_000, Newest: futureTime.UnixMicro()}
	attributes := client.LoadAttributes{Source: "host", Provenance: client.Provenance{Log: "/a", FileID: "7", Constants: map[string]string{"c": "v"}}}
	request := client.BatchRequest{
		Table: "requests", Shard: "s", ContentType: client.ContentTypeCSV, Body: []byte("ts\n1969-12-31T23:59:59Z\n2100-01-01T00:00:00Z\n"),
		Load: &client.LoadRange{ID: "a", EndOffset: 1, Attributes: &attributes},
	}
	_, err := api.WriteBatch(ctx, request)
	require.ErrorContains(t, err, "needs a claim")
	granted, err := api.RequestClaim(ctx, "requests", client.ClaimRequest{LoadID: "a", Attributes: attributes, Times: times})
	require.NoError(t, err)
	other := newLoadRequest("other")
	other.Shard, request.Load.Claim = "s", granted.Claim
	for _, each := range []client.BatchRequest{other, request} {
		_, err = api.WriteBatch(ctx, each)
		require.NoError(t, err)
	}
	require.NoError(t, api.ReleaseClaim(ctx, "requests", granted.Claim))
	response, err := api.WriteBatch(ctx, request)
	require.NoError(t, err)
	require.True(t, response.Duplicate, "a retry needs no claim")

	requireLoad := func(loads []client.Load, err error) {
		t.Helper()
		require.NoError(t, err)
		require.Len(t, loads, 1)
		require.Equal(t, attributes, loads[0].LoadAttributes)
		require.Equal(t, &times, loads[0].Times)
	}
	requireLoad(api.FindLoadsOfFile(ctx, "requests", "7"))
	requireLoad(api.FindLoadsOfLog(ctx, "requests", "host", "/a"))
	requireLoad(api.FindLoadsInRange(ctx, "requests", "host", client.UnboundedTimes))

	var output bytes.Buffer
	export := client.ExportRequest{SQL: "SELECT count(*) FROM requests", Scope: &client.LoadScope{Loads: []string{"a"}}}
	_, err = api.Export(ctx, export, &output)
	require.NoError(t, err)
	require.Equal(t, "count\n2\n", output.String())
	require.Equal(t, "5", formatRows(clustertest.RunQuery(t, api, export.SQL)))

	for code, scope := range map[string]client.LoadScope{"not_found": {Loads: []string{"b"}}, "invalid_input": {Loads: []string{"a"}, LineHashes: []byte{1}}} {
		export.Scope = &scope
		_, err = api.Export(ctx, export, &output)
		require.Equal(t, code, client.GetErrorCode(err))
	}
	for _, invalid := range []client.ClaimRequest{{Attributes: attributes}, {LoadID: "a"}, {LoadID: "a", Attributes: attributes, Times: client.TimeRange{Oldest: 1}}} {
		_, err = api.RequestClaim(ctx, "requests", invalid)
		require.Equal(t, "invalid_input", client.GetErrorCode(err))
	}
	for _, parameters := range []string{"log=a", "tag=a&file_id=7", "claim=x", "source=host&oldest=2&newest=1", "retracted=false"} {
		sendGet(t, cluster.ListWorkers()[0].HTTP+"/v1/tables/requests/loads?"+parameters, nil).requireError(t, http.StatusBadRequest, "invalid_input", "expected")
	}
}
