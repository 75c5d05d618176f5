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

// CheckImportID is that of the node's catalog.Client.
func (n *Node) CheckImportID(importID uint64) error { return n.config.Catalog.CheckImportID(importID) }

// checkImportMarker calls Store.CheckImportMarker for the catalog's last import. It must run before the node serves a read.
func (n *Node) checkImportMarker(ctx context.Context, reply catalog.RegisterReply) error {
	if reply.ImportedExtentEnd == 0 {
		return nil
	}
	return n.store.CheckImportMarker(ctx, reply.ImportedExtentEnd, uint64(reply.FinishedImportAttempt), reply.RequiresImportMarkers)
}

func (s replicaStorage) DeleteLeftovers(end snapshot.ExtentID, isAssigned func(snapshot.ExtentID) bool) error {
	err := s.node.store.DeleteLeftovers(s.node.ctx, end, isAssigned)
	if err != nil {
		s.node.config.Logger.Warn("cannot delete the copies from before the restore yet", "error", err)
	}
	return err
}
