package loader

import (
	"fmt"
	"testing"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestLoadOutlastsManyAddedColumns(t *testing.T) {
	cluster := newClusterWithTable()
	interrupted := &interruptingCluster{fakeCluster: cluster, onListLoads: func() {}, onWriteBatch: func() {
		cluster.mu.Lock()
		defer cluster.mu.Unlock()
		if table := cluster.tables["requests"]; len(table.columns) < 4*maxConflictCount {
			count := len(table.columns)
			table.columns = append(table.columns[:count:count], schema.Column{Name: fmt.Sprint("column", count), Type: value.Text})
		}
	}}
	requireLoad(t, New(Config{Cluster: interrupted, Table: "requests"}), formatLog(0, 100), 100)
}
