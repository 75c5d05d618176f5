// Package backup directs backups and restores on a coordinator. The coordinator copies only the catalog;
// the workers copy the records, straight between their disks and the location. Package archive defines the format.
package backup

import (
	"context"
	"log/slog"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
	"github.com/shardstat/shardstat/internal/storage/archive"
)

// MemoryBytes bounds the catalog chunks, the manifests and the tasks of one backup or restore, with some 100,000 extents.
const MemoryBytes = 64 << 20

// Manager runs backups and restores. It keeps no state between them, and is safe for concurrent use.
type Manager struct {
	catalog   *service.Service
	transport rpc.Transport
	detector  *liveness.Detector
	logger    *slog.Logger
}

// NewManager returns the Manager of a coordinator.
func NewManager(catalogService *service.Service, transport rpc.Transport, logger *slog.Logger) *Manager {
	return &Manager{catalog: catalogService, transport: transport, detector: liveness.NewDetector(transport, archive.PingMethod), logger: logger}
}

// Result describes the backup that was written or restored.
type Result struct {
	Snapshot    catalog.Snapshot
	ExtentCount int
	// TotalBytes is the size of the backup. WrittenBytes is the part that a backup did not find at the location.
	TotalBytes, WrittenBytes int64
}

func summarizeManifest(manifest *archive.Manifest) Result {
	return Result{Snapshot: manifest.Snapshot, ExtentCount: len(manifest.Extents), TotalBytes: manifest.CountBytes()}
}

// runLogged logs location only once it is known to be valid, and thus free of credentials.
func (m *Manager) runLogged(ctx context.Context, action, location string, run func(*archive.Archive) (Result, error)) (Result, error) {
	opened, err := archive.Open(location)
	if err != nil {
		m.catalog.LogAction(ctx, err, action)
		return Result{}, err
	}
	m.catalog.LogAction(ctx, nil, "start "+action, "location", location)
	result, err := run(opened)
	m.catalog.LogAction(ctx, err, action, "location", location, "snapshot", result.Snapshot.ID, "extent_count", result.ExtentCount)
	return result, err
}
