package replication

import (
	"context"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// CheckImportAttempt is that of the node's catalog.Session.
func (n *Node) CheckImportAttempt(ctx context.Context, attempt catalog.Revision) error {
	return n.session.Load().CheckImportAttempt(ctx, attempt)
}

// maybeDeleteRolledBackImport deletes every copy of an imported extent if the directory was rolled back to before the end of
// the import. Such a copy may be from another backup with the same extent IDs. It must run before the node serves a read.
func (n *Node) maybeDeleteRolledBackImport(ctx context.Context, session *catalog.Session) error {
	end := session.GetDeletedLeftoverEnd()
	if end == 0 || !n.store.HasPendingImport() {
		return nil
	}
	n.config.Logger.Warn("the data directory is from before the end of the last restore; deleting its copies of the restored extents", "extent_end", end)
	return n.store.DeleteLeftovers(ctx, end, func(snapshot.ExtentID) bool { return false })
}

func (s replicaStorage) DeleteLeftovers(end snapshot.ExtentID, isAssigned func(snapshot.ExtentID) bool) error {
	err := s.node.store.DeleteLeftovers(s.node.ctx, end, isAssigned)
	if err != nil {
		s.node.config.Logger.Warn("cannot delete the copies from before the restore yet", "error", err)
	}
	return err
}
