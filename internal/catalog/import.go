package catalog

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/leader"
)

// CheckImportProcedure is the procedure of Session.CheckImportAttempt.
var CheckImportProcedure = leader.Procedure[Revision, struct{}]{Method: 40}

const (
	importCheckTimeout     = time.Minute
	assignmentPollInterval = 20 * time.Millisecond
)

// GetImportID returns the highest import ID that the worker has observed, or 0. A catalog's import ID increases when a restore
// begins and when it finishes. So a catalog with a lower one may have other records under the IDs of this worker's copies.
func (c *Client) GetImportID() uint64 { return c.importID.Load() }

// ObserveImportID raises GetImportID to importID. It must precede the first copy of that import, and Register if the directory has one.
func (c *Client) ObserveImportID(importID uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.importID.Store(max(c.importID.Load(), importID))
}

// CheckImportID fails with errcode.ShardUnavailable if a request from a catalog with importID must not read the worker's copies.
func (c *Client) CheckImportID(importID uint64) error {
	if newest := c.GetImportID(); importID < newest {
		return errcode.New(errcode.ShardUnavailable, "the worker has the files of restore %d, but the request is from a catalog from before that restore", newest)
	}
	return nil
}

// CheckImportAttempt returns errcode.Conflict unless the restore that began at revision attempt is the latest one, and has
// not finished. That check is linearizable. It then waits until the worker has deleted the copies that
// were removed before the restore, because the backup may have extents with the same IDs.
func (s *Session) CheckImportAttempt(ctx context.Context, attempt Revision) error {
	ctx, cancel := context.WithTimeout(ctx, importCheckTimeout)
	defer cancel()
	_, err := CheckImportProcedure.Call(ctx, s.client.leader, &attempt)
	if err == nil {
		s.client.ObserveImportID(uint64(attempt))
	}
	for err == nil && Revision(s.reconciler.verifiedRevision.Load()) < attempt {
		s.reconciler.observeChanges(attempt, true)
		err = clock.Sleep(ctx, assignmentPollInterval)
	}
	return err
}

// GetRegisterReply returns the reply to Client.Register.
func (s *Session) GetRegisterReply() RegisterReply { return s.firstReply }

// ReportUpgradedDirectory sends ReportRequest.HasUpgradedDirectory.
func (s *Session) ReportUpgradedDirectory(ctx context.Context) error {
	_, err := ReportCopiesProcedure.Call(ctx, s.client.leader, &ReportRequest{Incarnation: *s.incarnation.Load(), HasUpgradedDirectory: true})
	return err
}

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
