package httpapi

import (
	"context"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/server/auth"
)

// adminAPI serves the routes that only a coordinator's catalog can answer.
type adminAPI struct {
	catalog           *service.Service
	certificateExpiry *time.Time
}

func addAdminRoutes(r *router, catalogService *service.Service) {
	api := adminAPI{catalog: catalogService, certificateExpiry: r.config.CertificateExpiry}
	r.addCatalogEndpoint("GET /v1/status", auth.Read, api.getStatus)
	r.addCatalogEndpoint("GET /v1/pins", auth.Read, api.listPins)
	r.addCatalogEndpoint("PUT /v1/pins/{name}", auth.Write, api.pinSnapshot)
	r.addCatalogEndpoint("DELETE /v1/pins/{name}", auth.Admin, api.unpinSnapshot)
	r.addCatalogEndpoint("POST /v1/tables/{table}/retractions", auth.Admin, api.retractRecords)
	api.addRetentionRoutes(r)
	r.addCatalogEndpoint(upgradeChoicePattern, auth.Admin, api.recordUpgradeChoice)
	r.addCatalogEndpoint("PUT /v1/workers/{worker}/drain", auth.Admin, api.setDraining)
	r.addCatalogEndpoint("DELETE /v1/workers/{worker}/drain", auth.Admin, api.setDraining)
	r.addCatalogEndpoint("DELETE /v1/workers/{worker}", auth.Admin, api.removeWorker)
	r.addCatalogEndpoint("PUT /v1/rebalance", auth.Admin, api.startRebalance)
	r.addCatalogEndpoint(chosenCopiesPattern, auth.Admin, api.chooseCopies)
}

func (a adminAPI) getStatus(ctx context.Context, incoming *request) (any, error) {
	status, err := a.catalog.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	shards, sources, followers := status.Shards, listActiveSources(status), status.Followers
	if incoming.URL.Query().Get("shards") == "false" {
		shards, sources, followers = nil, nil, nil
	}
	return client.Status{
		Time: status.Time.UTC(), TimeConfirmed: status.IsTimeConfirmed,
		Coordinators: convertAll(status.Coordinators, convertCoordinator),
		Workers:      convertAll(status.Workers, convertWorker),
		Shards:       convertAll(shards, convertShard),
		Sources:      convertAll(sources, convertSource), IncompleteLoads: convertAll(status.IncompleteLoads, convertIncompleteLoad),
		Followers: convertAll(followers, convertFollower),
		Restoring: status.IsRestoring, CertificateExpiry: a.certificateExpiry,
		Extents: status.ExtentCount, UnderReplicatedExtents: status.UnderReplicatedCount, UnverifiedExtents: status.UnverifiedCount,
		UnavailableExtents: status.UnavailableCount, SameZoneExtents: status.SameZoneCount, RunningRepairs: status.RepairCount,
		NoSpaceExtents: status.NoSpaceCount, MaxReplicas: status.MaxReplicaCount, Rebalancing: status.IsRebalancing,
		MovingExtents: status.MovingCount, MovingRawBytes: status.MovingRawBytes, AwaitedWorkers: status.AwaitedWorkers,
		AbandonedMoves: status.AbandonedMoveCount, RebalanceLacksSpace: status.RebalanceLacksSpace,
		UnavailableRanges: convertAll(status.Unavailable, convertUnavailableRange),
	}, nil
}

func convertCoordinator(member catalog.CoordinatorStatus) client.CoordinatorStatus {
	converted := client.CoordinatorStatus{ID: member.Peer.Name, Address: member.Peer.Address, State: member.Role}
	if member.ClockSkew != nil {
		converted.ClockSkewSeconds = new(member.ClockSkew.Round(time.Millisecond).Seconds())
	}
	return converted
}

func convertWorker(worker catalog.WorkerStatus) client.WorkerStatus {
	state := client.WorkerUp
	switch {
	case worker.IsDrained:
		state = client.WorkerDrained
	case worker.IsDown:
		state = client.WorkerDown
	case worker.IsDraining:
		state = client.WorkerDraining
	case worker.IsDiskFull:
		state = client.WorkerFull
	}
	return client.WorkerStatus{
		ID: worker.Peer.Name, HTTP: worker.HTTPURL, Zone: worker.Zone, State: state, Draining: worker.IsDraining, Extents: worker.ExtentCount,
		StoredBytes: worker.StoredBytes, DiskFreeBytes: worker.Disk.FreeBytes, DiskTotalBytes: worker.Disk.TotalBytes, Version: worker.Version,
	}
}

func convertUnavailableRange(unavailable catalog.UnavailableRange) client.UnavailableRange {
	converted := client.UnavailableRange{
		Table: unavailable.Table, Dropped: unavailable.IsDropped,
		Extents: unavailable.ExtentCount, Records: unavailable.RecordCount, Workers: unavailable.Workers,
	}
	if unavailable.MinTime <= unavailable.MaxTime {
		converted.OldestRecordTime = new(time.UnixMicro(unavailable.MinTime).UTC())
		converted.NewestRecordTime = new(time.UnixMicro(unavailable.MaxTime).UTC())
	}
	return converted
}

func convertShard(shard catalog.ShardStatus) client.ShardStatus {
	converted := client.ShardStatus{
		Table:    shard.Table,
		Shard:    shard.Shard,
		Extents:  shard.ExtentCount,
		Records:  shard.RecordCount,
		RawBytes: shard.RawBytes,
	}
	if shard.NewestTime != math.MinInt64 {
		converted.NewestRecordTime = new(time.UnixMicro(shard.NewestTime).UTC())
	}
	return converted
}

func (a adminAPI) listPins(ctx context.Context, _ *request) (any, error) {
	pins, err := a.catalog.ListPins(ctx)
	return client.PinList{Pins: convertAll(pins, convertPin)}, err
}

func (a adminAPI) pinSnapshot(ctx context.Context, incoming *request) (any, error) {
	var body client.PinRequest
	if err := incoming.decodeJSON(&body); err != nil {
		return nil, err
	}
	pin, err := a.catalog.PinReference(ctx, incoming.PathValue("name"), body.Snapshot)
	return convertPin(pin), err
}

func (a adminAPI) unpinSnapshot(ctx context.Context, incoming *request) (any, error) {
	return okBody, a.catalog.UnpinSnapshot(ctx, incoming.PathValue("name"))
}

func convertPin(pin catalog.Pin) client.Pin {
	return client.Pin{
		Name:          pin.Name,
		Snapshot:      strconv.FormatUint(uint64(pin.Snapshot.ID), 10),
		SnapshotTime:  time.UnixMicro(pin.Snapshot.Time).UTC(),
		PartialTables: pin.PartialTables,
	}
}

func (a adminAPI) retractRecords(ctx context.Context, incoming *request) (any, error) {
	var body client.RetractRequest
	if err := incoming.decodeJSON(&body); err != nil {
		return nil, err
	}
	retraction, err := a.runRetraction(ctx, incoming.PathValue("table"), body)
	return client.RetractResponse{Batches: retraction.BatchCount, Records: retraction.RecordCount, Rejects: retraction.RejectCount}, err
}

func (a adminAPI) runRetraction(ctx context.Context, table string, body client.RetractRequest) (catalog.Retraction, error) {
	if (body.Batch == "") == (body.Load == "") {
		return catalog.Retraction{}, errcode.New(errcode.InvalidInput, `the request must have exactly one of the fields "batch" and "load"`)
	}
	if body.Load != "" {
		return a.catalog.RetractLoad(ctx, table, body.Load)
	}
	batchID, err := catalog.ParseBatchID(body.Batch)
	if err != nil {
		return catalog.Retraction{}, err
	}
	return a.catalog.RetractBatch(ctx, table, batchID)
}

func (a adminAPI) setDraining(ctx context.Context, incoming *request) (any, error) {
	return okBody, a.catalog.SetDraining(ctx, incoming.PathValue("worker"), incoming.Method == http.MethodPut)
}

func (a adminAPI) startRebalance(ctx context.Context, _ *request) (any, error) {
	return okBody, a.catalog.Rebalance(ctx)
}

func (a adminAPI) removeWorker(ctx context.Context, incoming *request) (any, error) {
	return okBody, a.catalog.RemoveWorker(ctx, incoming.PathValue("worker"))
}
