package main

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/loader"
)

// rolledBackTransport lists no load of lostPath.
type rolledBackTransport struct{ lostPath string }

func (r rolledBackTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil || !strings.HasSuffix(request.URL.Path, "/loads") {
		return response, err
	}
	defer response.Body.Close()
	var list client.LoadList
	if err := json.NewDecoder(response.Body).Decode(&list); err != nil {
		return nil, err
	}
	list.Loads = slices.DeleteFunc(list.Loads, func(load client.Load) bool { return strings.HasSuffix(load.Name, r.lostPath) })
	body, err := json.Marshal(list)
	return &http.Response{StatusCode: response.StatusCode, Header: response.Header, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func TestIngestFailsIfARollbackLosesAFinishedFile(t *testing.T) {
	t.Parallel()
	cli := startCommandLine(t)
	cli.requireSuccess("query", createTimedTable)
	paths := []string{writeTestFile(t, timedCSVHeader+"1709287200,5,/a\n"), writeTestFile(t, timedCSVHeader+"1709373600,7,/b\n")}
	cluster, err := client.New(client.Config{Servers: strings.Split(cli.servers, ","), Transport: rolledBackTransport{lostPath: paths[0]}})
	require.NoError(t, err)
	defer cluster.Close()
	files := loader.New(loader.Config{Cluster: cluster, Table: "t"})
	err = loadFiles(t.Context(), files, paths, 1, newProgressPrinter(io.Discard))
	require.ErrorContains(t, err, paths[0]+": the catalog has lost commits")
	require.NotContains(t, err.Error(), paths[1])
}
