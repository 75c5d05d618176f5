package dispatch

import (
	"context"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// SharedManifest is the manifest of a statement that runs several queries, such as the pages of an export.
// Each starts with the replicas that an earlier one has fetched. It is safe for concurrent use.
type SharedManifest struct {
	fetchReplicas func(context.Context) (*snapshot.Manifest, error)

	mu     sync.Mutex
	latest *snapshot.Manifest
}

// NewSharedManifest returns a SharedManifest that always has the extents and batches of manifest.
// fetchReplicas returns the same snapshot with its current replicas.
func NewSharedManifest(manifest *snapshot.Manifest, fetchReplicas func(context.Context) (*snapshot.Manifest, error)) *SharedManifest {
	return &SharedManifest{fetchReplicas: fetchReplicas, latest: manifest}
}

// GetLatest returns the value for Request.Manifest. The pointer changes only if an extent does.
func (m *SharedManifest) GetLatest() *snapshot.Manifest {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.latest
}

// Refresh is the function for Request.RefreshManifest. It returns the new result of GetLatest.
func (m *SharedManifest) Refresh(ctx context.Context) (*snapshot.Manifest, error) {
	current, err := m.fetchReplicas(ctx)
	if err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	merged := m.latest.CopyWithReplicas(current)
	if !slices.Equal(merged.Extents, m.latest.Extents) {
		m.latest = merged
	}
	return m.latest, nil
}
