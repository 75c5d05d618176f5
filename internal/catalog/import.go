package catalog

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/catalog/leader"
)

// CheckImportProcedure is the procedure of Session.CheckImportAttempt.
var CheckImportProcedure = leader.Procedure[Revision, struct{}]{Method: 40}

const (
	importCheckTimeout     = time.Minute
	assignmentPollInterval = 20 * time.Millisecond
)

// CheckImportAttempt returns errcode.Conflict unless the restore that began at revision attempt is the latest one, and has
// not finished. That check is linearizable. It then waits until the worker has deleted the copies that
// were removed before the restore, because the backup may have extents with the same IDs.
func (s *Session) CheckImportAttempt(ctx context.Context, attempt Revision) error {
	ctx, cancel := context.WithTimeout(ctx, importCheckTimeout)
	defer cancel()
	_, err := CheckImportProcedure.Call(ctx, s.client.leader, &attempt)
	for err == nil && Revision(s.reconciler.verifiedRevision.Load()) < attempt {
		s.reconciler.observeChanges(attempt, true)
		err = clock.Sleep(ctx, assignmentPollInterval)
	}
	return err
}

// GetRegisterReply returns the reply to Client.Register.
func (s *Session) GetRegisterReply() RegisterReply { return s.firstReply }

// deleteLeftovers deletes the copies from before the last import that it has not assigned. They may
// have other batches than the imported extents with the same IDs, so no repair may take them as intact.
func (r *reconciler) deleteLeftovers(ctx context.Context, incarnation Incarnation, list *AssignmentList) error {
	if list.LeftoverEnd == 0 {
		return nil
	}
	for _, extent := range r.fetches.listExtents() {
		if !list.hasExtent(extent) {
			r.fetches.remove(extent)
		}
	}
	if err := r.session.storage.DeleteLeftovers(list.LeftoverEnd, list.hasExtent); err != nil {
		return err
	}
	_, err := ReportCopiesProcedure.Call(ctx, r.session.client.leader, &ReportRequest{Incarnation: incarnation, DeletedLeftoverEnd: list.LeftoverEnd})
	return err
}
