package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/server/worker"
)

const loadedTable = "loaded"

var (
	claimProcedure      = rpc.Procedure[catalog.ClaimUpdate, catalog.ClaimResult]{Method: 203}
	claimLoadsProcedure = rpc.Procedure[catalog.ClaimID, []catalog.Load]{Method: 204}
)

func serveLoaders(mux *rpc.Mux, catalogService *service.Service) {
	claimProcedure.Handle(mux, catalogService.UpdateClaim)
	claimLoadsProcedure.Handle(mux, func(ctx context.Context, claim *catalog.ClaimID) (*[]catalog.Load, error) {
		loads, err := catalogService.ListLoads(ctx, loadedTable, catalog.LoadFilter{Claim: *claim})
		return &loads, err
	})
}

func (c *cluster) createLoadedTable() {
	_, err := queryProcedure.Call(c.ctx, c.client, newPeer(c.coordinators[0].name), &queryRequest{SQL: "CREATE TABLE loaded (ts timestamptz)"})
	require.NoError(c.t, err)
}

// runLoader loads files of one record until ctx ends. All loaders have the same records, one per second, and try each several
// times under different load IDs. A file conflicts with any load that has its time, so loadedTable must never have a time twice.
func (c *cluster) runLoader(ctx context.Context, random *rand.Rand) {
	for sleep(ctx, drawDuration(random, 800*time.Millisecond)) {
		recordTime := time.Now().Truncate(time.Second).Add(-time.Duration(random.IntN(2)) * time.Second)
		err := c.loadRecord(ctx, random, recordTime)
		c.checkError(fmt.Sprint("load the record of ", recordTime.Unix()), err, errcode.Conflict)
	}
}

// loadRecord sometimes commits without a claim, as a follower does, and sometimes stalls until its claim can be revoked.
func (c *cluster) loadRecord(ctx context.Context, random *rand.Rand, recordTime time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, 2*catalog.ClaimTimeout)
	defer cancel()
	id, coordinator := fmt.Sprint(random.Uint64()), newPeer(drawElement(random, c.coordinators).name)
	load := &catalog.LoadRange{ID: id, EndOffset: 1, Attributes: &catalog.LoadAttributes{Source: "host", Provenance: catalog.Provenance{Log: id}}}
	if random.IntN(4) > 0 {
		times := catalog.TimeRange{Oldest: recordTime.UnixMicro(), Newest: recordTime.UnixMicro()}
		request := &catalog.ClaimUpdate{Table: loadedTable, Requested: &catalog.Claim{LoadID: id, Attributes: *load.Attributes, Times: times}}
		granted, err := claimProcedure.Call(ctx, c.client, coordinator, request)
		if err != nil || granted.ID == 0 {
			return err
		}
		defer func() {
			// A claim that is not released only delays the other loaders.
			_, _ = claimProcedure.Call(ctx, c.client, coordinator, &catalog.ClaimUpdate{Table: loadedTable, ID: granted.ID, IsRelease: true})
		}()
		if loads, err := claimLoadsProcedure.Call(ctx, c.client, newPeer(drawElement(random, c.coordinators).name), &granted.ID); err != nil || len(*loads) > 0 {
			return err
		}
		if load.Claim = granted.ID; random.IntN(6) == 0 && sleep(ctx, catalog.ClaimTimeout+time.Second) {
			if err := c.loadRecord(ctx, random, recordTime); err != nil { // Another loader wants the same record.
				return err
			}
		}
	}
	request := &writeRequest{Table: loadedTable, Identity: worker.Identity{Load: load}, CSV: fmt.Appendf(nil, "ts\n%s\n", recordTime.Format(time.RFC3339))}
	_, err := writeProcedure.Call(ctx, c.client, newPeer(drawElement(random, c.workers).name), request)
	return err
}

// checkLoadedTable follows the healing of all faults.
func (c *cluster) checkLoadedTable() {
	c.waitUntil(checkDurability, "the loaded table can be read", func() error {
		request := &queryRequest{SQL: "SELECT ts, count(*) FROM loaded GROUP BY ts HAVING count(*) > 1"}
		reply, err := queryProcedure.Call(c.ctx, c.client, newPeer(drawElement(c.random, c.coordinators).name), request)
		if err == nil && len(reply.Rows) > 0 {
			c.reportViolation(checkExactlyOnce, "several loads have stored these records: %v", reply.Rows)
		}
		return err
	})
}
