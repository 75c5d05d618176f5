package httpapi

import (
	"context"
	"strconv"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/server/auth"
)

// maxRetentionSeconds is 100 years.
const maxRetentionSeconds = 100 * 365 * 24 * 60 * 60

func (a adminAPI) addRetentionRoutes(r *router) {
	r.addCatalogEndpoint("PUT /v1/tables/{table}/retention", auth.Admin, a.setRetention)
	r.addCatalogEndpoint("POST /v1/tables/{table}/purge", auth.Admin, func(ctx context.Context, incoming *request) (any, error) {
		return convertPurge(a.catalog.PurgeTable(ctx, incoming.PathValue("table"), false))
	})
	r.addCatalogEndpoint("GET /v1/dropped-tables", auth.Read, a.listDroppedTables)
	r.addCatalogEndpoint("POST /v1/dropped-tables/{table}/undrop", auth.Admin, a.undropTable)
	r.addCatalogEndpoint("POST /v1/dropped-tables/{table}/purge", auth.Admin, func(ctx context.Context, incoming *request) (any, error) {
		return convertPurge(a.catalog.PurgeTable(ctx, incoming.PathValue("table"), true))
	})
	r.addCatalogEndpoint("POST /v1/time/reset", auth.Admin, func(ctx context.Context, _ *request) (any, error) {
		now, err := a.catalog.ResetTime(ctx)
		return client.TimeResponse{Time: now.UTC()}, err
	})
}

func (a adminAPI) setRetention(ctx context.Context, incoming *request) (any, error) {
	body := client.RetentionRequest{RetentionSeconds: -1}
	if err := incoming.decodeJSON(&body); err != nil {
		return nil, err
	}
	if body.RetentionSeconds < 0 || body.RetentionSeconds > maxRetentionSeconds {
		return nil, errcode.New(errcode.InvalidInput, "retention_seconds is missing or outside [0, %d]", maxRetentionSeconds)
	}
	change, err := a.catalog.SetRetention(ctx, incoming.PathValue("table"), time.Duration(body.RetentionSeconds)*time.Second)
	return client.RetentionResponse{
		Status:                   okBody.Status,
		PreviousRetentionSeconds: int64(change.PreviousRetention / time.Second),
		RetainedSince:            convertOptionalTime(change.RetainedSince),
		SnapshotBefore:           strconv.FormatUint(uint64(change.Before), 10),
		SnapshotAfter:            strconv.FormatUint(uint64(change.After), 10),
		ExpiryStopped:            change.IsExpiryStopped,
	}, err
}

func (a adminAPI) listDroppedTables(ctx context.Context, _ *request) (any, error) {
	tables, err := a.catalog.ListDroppedTables(ctx)
	return client.DroppedTableList{Tables: convertAll(tables, convertDroppedTable)}, err
}

func (a adminAPI) undropTable(ctx context.Context, incoming *request) (any, error) {
	var body client.UndropRequest
	if err := incoming.decodeJSON(&body); err != nil {
		return nil, err
	}
	table, err := a.catalog.UndropTable(ctx, incoming.PathValue("table"), body.As)
	if err != nil {
		return nil, err
	}
	return convertTable(table), nil
}

func convertDroppedTable(table catalog.DroppedTable) client.DroppedTable {
	droppedAt, undoEnd := time.UnixMicro(table.DropTime).UTC(), time.UnixMicro(table.UndoEnd).UTC()
	return client.DroppedTable{Name: table.Name, Records: table.RecordCount, DroppedAt: droppedAt, RestorableUntil: undoEnd}
}

func convertPurge(purge catalog.Purge, err error) (any, error) {
	return client.PurgeResponse{
		Extents: purge.ExtentCount, Records: purge.RecordCount, PinnedExtents: purge.PinnedExtentCount,
		Rejects: purge.RejectCount, PinnedRejectsExtents: purge.PinnedRejectsExtentCount,
	}, err
}

func convertOptionalTime(microseconds *int64) *time.Time {
	if microseconds == nil {
		return nil
	}
	return new(time.UnixMicro(*microseconds).UTC())
}
