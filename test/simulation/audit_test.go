package simulation

import (
	"context"
	"fmt"
	"path"
	"slices"

	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/aggregatescan"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// placement is where the catalog says that the table's extents are.
type placement struct {
	table        *schema.Table
	replicaCount int
	extents      []*snapshot.Extent
	roster       *snapshot.Roster
}

// fetchPlacement takes a new snapshot on the leader.
func (c *cluster) fetchPlacement() (placed *placement, err error) {
	err = c.callLeader(func(ctx context.Context, leader *service.Service) error {
		table, err := leader.GetTable(ctx, tableName)
		if err != nil {
			return err
		}
		view, err := leader.AcquireView(ctx, tableName, 0)
		if err != nil {
			return err
		}
		view.Release()
		placed = &placement{table: view.Table.Schema, replicaCount: table.GetReplicaCount(), extents: view.Manifest.Extents, roster: leader.GetRoster()}
		return nil
	})
	return placed, err
}

func (c *cluster) listReplicas(placed *placement, extent *snapshot.Extent) (replicas []*machine) {
	for _, id := range extent.Replicas {
		replicas = append(replicas, c.findMachine(placed.roster.Workers[id].Peer.Name))
	}
	return replicas
}

// auditCopies returns an error unless every extent has at least its table's number of replicas, and all of them hold
// the same records. It reads copies of what a power loss would leave on the disks, so it trusts no
// memory of a worker, and it tells no worker of the damage that it finds.
func (c *cluster) auditCopies() error {
	placed, err := c.fetchPlacement()
	if err != nil {
		return err
	}
	stores := map[*machine]*store.Store{}
	for _, m := range c.workers {
		opened, err := store.Open(store.Config{FS: m.copyDurableFiles(), Directory: path.Join(dataDirectory, "extents")})
		if err != nil {
			return err
		}
		defer opened.Close()
		stores[m] = opened
	}
	for _, extent := range placed.extents {
		replicas := c.listReplicas(placed, extent)
		if len(slices.Compact(slices.Sorted(slices.Values(extent.Replicas)))) < placed.replicaCount {
			return fmt.Errorf("extent %d has the replicas %v", extent.ID, extent.Replicas)
		}
		var expected [][]value.Value
		for index, m := range replicas {
			sums, err := sumAmountsByBatch(c.ctx, stores[m], placed.table, extent)
			if err == nil {
				err = stores[m].Repair(c.ctx, getCommittedBatches(extent), nil) // Without a source, it verifies the pages that the sums do not read.
			}
			if err != nil {
				return fmt.Errorf("extent %d on %s: %w", extent.ID, m.name, err)
			}
			if index > 0 && !slices.EqualFunc(expected, sums, slices.Equal) {
				return fmt.Errorf("extent %d differs between %s and %s", extent.ID, replicas[0].name, m.name)
			}
			expected = sums
		}
	}
	return nil
}

func getCommittedBatches(extent *snapshot.Extent) snapshot.BatchRange {
	return snapshot.ExtentIdentity{Extent: extent.ID, Token: extent.Token}.GetPrefix(extent.BatchCount)
}

// sumAmountsByBatch reads every committed batch of extent, the retracted ones too.
func sumAmountsByBatch(ctx context.Context, from *store.Store, table *schema.Table, extent *snapshot.Extent) ([][]value.Value, error) {
	lease, err := from.Acquire(ctx, []snapshot.BatchRange{getCommittedBatches(extent)})
	if err != nil {
		return nil, err
	}
	defer lease.Release()
	findColumn := func(name string) plan.Column {
		column, _ := table.FindColumn(name)
		return plan.Column{ID: column.ID, Type: column.Type}
	}
	sums, err := aggregatescan.Aggregate(ctx, scan.Input{Slices: lease.Slices},
		[]plan.GroupKey{{Column: findColumn("batch")}}, []plan.Aggregate{{Function: plan.Sum, Column: findColumn("amount")}})
	if err != nil {
		return nil, err
	}
	rows, err := sums.ListRows()
	slices.SortFunc(rows, func(a, b []value.Value) int { return value.Compare(a[0], b[0]) })
	return rows, err
}
