package httpapi

import (
	"strconv"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/server/backup"
)

// addBackupRoutes adds requests without a timeout. A client that disconnects interrupts the work.
func addBackupRoutes(r *router, manager *backup.Manager, catalogService *service.Service) {
	addRoute := func(pattern string, run func(*request) (backup.Result, error)) {
		r.addEndpoint(pattern, auth.Admin, func(incoming *request) (any, error) {
			reservation := r.config.Memory.NewReservation(memory.Merge, "a backup or restore")
			defer reservation.Release()
			if err := reservation.Grow(incoming.Context(), min(backup.MemoryBytes, r.config.Memory.GetMaxReservationBytes(memory.Merge))); err != nil {
				return nil, err
			}
			result, err := run(incoming)
			return client.BackupResponse{
				Snapshot: strconv.FormatUint(uint64(result.Snapshot.ID), 10), Time: time.UnixMicro(result.Snapshot.Time).UTC(),
				Extents: result.ExtentCount, Bytes: result.TotalBytes, WrittenBytes: result.WrittenBytes,
			}, err
		})
	}
	addRoute("POST /v1/backup", func(incoming *request) (backup.Result, error) {
		var body client.BackupRequest
		if err := incoming.decodeJSON(&body); err != nil {
			return backup.Result{}, err
		}
		return manager.BackUp(incoming.Context(), body.To, body.VerifyAll == nil || *body.VerifyAll)
	})
	addRoute("POST /v1/restore", func(incoming *request) (backup.Result, error) {
		startTime := time.Now()
		var body client.RestoreRequest
		if err := incoming.decodeJSON(&body); err != nil {
			return backup.Result{}, err
		}
		id, err := strconv.ParseUint(body.Snapshot, 10, 64)
		if body.Snapshot != "" && (err != nil || id == 0) {
			return backup.Result{}, errcode.New(errcode.InvalidInput, "snapshot %q is not a positive integer", body.Snapshot)
		}
		result, err := manager.Restore(incoming.Context(), body.From, snapshot.ID(id))
		if err != nil {
			err = catalogService.RefuseChange(service.ExtendAttempt(incoming.Context(), time.Since(startTime)), err)
		}
		return result, err
	})
}
