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

// maybeCheckRolledBackImport calls Store.QuarantineUnverifiedCopies if the directory was rolled back to before
// the deletion of its leftovers. It must run before the node serves a read.
func (n *Node) maybeCheckRolledBackImport(ctx context.Context, session *catalog.Session) error {
	end := session.GetDeletedLeftoverEnd()
	if end == 0 || !n.store.HasPendingImport() {
		return nil
	}
	return n.store.QuarantineUnverifiedCopies(ctx, end, uint64(session.GetFinishedImportAttempt()))
}

func (s replicaStorage) DeleteLeftovers(end snapshot.ExtentID, isAssigned func(snapshot.ExtentID) bool) error {
	err := s.node.store.DeleteLeftovers(s.node.ctx, end, isAssigned)
	if err != nil {
		s.node.config.Logger.Warn("cannot delete the copies from before the restore yet", "error", err)
	}
	return err
}
