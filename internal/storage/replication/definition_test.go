package replication

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func (c *cluster) addColumn() *schema.Table {
	table, err := c.Coordinators[0].AddColumn(c.t.Context(), c.table.Name, schema.Column{Name: "added", Type: value.Text}, false)
	require.NoError(c.t, err)
	return table.Schema
}

func TestCheckOpenAndCommitRefuseStaleDefinition(t *testing.T) {
	dropTable := func(c *cluster) {
		require.NoError(c.t, c.Coordinators[0].DropTable(c.t.Context(), c.table.Name, false))
	}
	for name, changeTable := range map[string]func(*cluster){
		"add column": func(c *cluster) { c.addColumn() },
		"drop":       dropTable,
		"rename": func(c *cluster) {
			dropTable(c)
			_, err := c.Coordinators[0].UndropTable(c.t.Context(), c.table.Name, "archive")
			require.NoError(c.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
				// Worker 0 has an open extent, worker 1 checks identities first, and worker 2 has to open an extent.
				c.appendLabels(0, 0, 1)
				retry, err := c.appendLabel(1, 0)
				require.NoError(t, err)
				require.True(t, retry.Duplicate)
				changeTable(c)
				for worker, label := range []int{1, 0, 1} {
					_, err := c.appendLabel(worker, label)
					assert.Equal(t, errcode.NotFound, errcode.Get(err), "worker %d", worker)
				}
			})
		})
	}
}

func TestQueuedBatchesOfTwoDefinitionsAreCheckedSeparately(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		const labelCount = 10
		c.appendLabels(0, 0, 1)
		staleTable := c.table
		c.table = c.addColumn()
		var appends sync.WaitGroup
		for label := 1; label < labelCount; label++ {
			appends.Go(func() {
				_, err := c.appendLabel(0, label)
				assert.NoError(t, err)
			})
			appends.Go(func() {
				request := c.newRequest(labelCount + label)
				request.Table = staleTable
				_, err := c.Workers[0].Append(t.Context(), request)
				assert.Equal(t, errcode.NotFound, errcode.Get(err))
			})
		}
		appends.Wait()
		c.requireTwoCopies(labelCount)
	})
}
