package loader

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

// legacyRejectsCluster answers each SELECT with rows.
type legacyRejectsCluster struct {
	*fakeCluster
	rows [][]*string
}

func (c legacyRejectsCluster) Query(ctx context.Context, query client.QueryRequest) (*client.QueryResponse, error) {
	if strings.HasPrefix(query.SQL, "SELECT") {
		return &client.QueryResponse{Rows: c.rows}, nil
	}
	return c.fakeCluster.Query(ctx, query)
}

func TestFirstBatchOmitsOnlyTheRejectsThatAnEarlierReleaseStored(t *testing.T) {
	content, config := formatLog(0, 10)+"garbage\nedited\ngarbage\n", Config{Table: "requests", Options: logformat.Options{Quarantine: true}}
	id := requireLoad(t, newFakeCluster().newLoader(config), content, 10).LoadID
	for legacyID, expectedLines := range map[string][]int{id: {12, 13}, "unrelated": {11, 12, 13}} {
		cluster := legacyRejectsCluster{newFakeCluster(), [][]*string{{new("11"), new("garbage")}, {new("12"), new("original")}}}
		cluster.createTable("requests_rejects", slices.Clone(logformat.RejectsColumns))
		cluster.tables["requests_rejects"].loads[legacyID] = client.Load{ID: legacyID, Offset: uint64(len(content))}
		config.Cluster = cluster
		requireLoad(t, New(config), content, 10)
		require.Equal(t, expectedLines, cluster.listNumbers("requests_rejects"))
	}
}

// racingRejectsCluster commits legacyLoad in the table of rejects just before each hidden batch of rejects.
type racingRejectsCluster struct {
	legacyRejectsCluster
	legacyLoad client.Load
}

func (c racingRejectsCluster) WriteBatch(ctx context.Context, request client.BatchRequest) (*client.BatchResponse, error) {
	if request.Load.RejectsOfTable != 0 {
		c.mu.Lock()
		c.tables[request.Table].loads[c.legacyLoad.ID] = c.legacyLoad
		c.mu.Unlock()
	}
	return c.fakeCluster.WriteBatch(ctx, request)
}

func TestRejectsThatAnEarlierReleaseStoresAfterTheSearchAreOmitted(t *testing.T) {
	content, config := formatLog(0, 10)+"garbage\ngarbage\n", Config{Table: "requests", Options: logformat.Options{Quarantine: true}}
	legacyLoad := client.Load{ID: requireLoad(t, newFakeCluster().newLoader(config), content, 10).LoadID, Offset: uint64(len(content))}
	legacyRows := [][]*string{{new("11"), new("garbage")}, {new("12"), new("garbage")}}
	for legacyCount, expectedLines := range [][]int{{11, 12}, {12}, nil} {
		cluster := racingRejectsCluster{legacyRejectsCluster{newFakeCluster(), legacyRows[:legacyCount]}, legacyLoad}
		config.Cluster = cluster
		requireLoad(t, New(config), content, 10)
		require.ElementsMatch(t, expectedLines, cluster.listNumbers("requests_rejects"))
	}
}
