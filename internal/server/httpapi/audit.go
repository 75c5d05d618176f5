package httpapi

import (
	"context"
	"log/slog"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/server/worker"
)

// maybeAuditLoad logs a batch that swaps a load for another, or that declares a load complete without adding a record.
func maybeAuditLoad(ctx context.Context, logger *slog.Logger, batch *worker.BatchRequest, err error) {
	switch load := batch.Identity.Load; {
	case load == nil || load.Attributes == nil || load.Attributes.State != client.LoadComplete:
	case load.Attributes.Replaces != "":
		service.WriteAuditLine(ctx, logger, err, "replace load", "table", batch.Table, "load", load.Attributes.Replaces, "new_load", load.ID)
	case load.StartOffset == load.EndOffset:
		service.WriteAuditLine(ctx, logger, err, "accept load", "table", batch.Table, "load", load.ID)
	}
}
