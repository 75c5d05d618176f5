package replication

import (
	"context"

	"github.com/shardstat/shardstat/internal/catalog"
)

// CheckRestoreAttempt returns errcode.Conflict unless the restore that began at revision attempt is the latest one, and has
// not finished. It asks the catalog through the node's session.
func (n *Node) CheckRestoreAttempt(ctx context.Context, attempt catalog.Revision) (*catalog.RestoreTokens, error) {
	return n.session.Load().CheckRestoreAttempt(ctx, attempt)
}

// RunRestoreRequest calls serve, which may replace copies after a successful CheckRestoreAttempt. No repair starts meanwhile:
// the request may outlast its attempt, and would then replace a copy that a repair has completed for a later one.
func (n *Node) RunRestoreRequest(serve func() error) error {
	n.restoreRequestCount.Add(1)
	defer n.restoreRequestCount.Add(-1)
	return serve()
}
