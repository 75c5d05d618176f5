package replication

import (
	"context"

	"github.com/shardstat/shardstat/internal/catalog"
)

// CheckImportAttempt is that of the node's catalog.Session.
func (n *Node) CheckImportAttempt(ctx context.Context, attempt catalog.Revision) error {
	return n.session.Load().CheckImportAttempt(ctx, attempt)
}
