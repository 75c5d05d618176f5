package catalog

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// CheckRestoreProcedure is the procedure of Session.CheckRestoreAttempt.
var CheckRestoreProcedure = leader.Procedure[Revision, RestoreTokens]{Method: 40}

const (
	restoreCheckTimeout    = time.Minute
	assignmentPollInterval = 20 * time.Millisecond
)

// RestoreTokens has the tokens of the attempts to restore a backup since the last successful one.
type RestoreTokens struct {
	// Current is the token that the attempt in progress gives to every extent.
	Current snapshot.Token `cbor:"1,keyasint"`
	// Failed has those of the earlier attempts. Each copy with one of them came from a backup, and was never published.
	Failed []snapshot.Token `cbor:"2,keyasint,omitempty"`
}

// CheckRestoreAttempt returns errcode.Conflict unless the restore that began at revision attempt is the latest one, and has
// not finished. That check is linearizable. It then waits until the worker has deleted the copies that
// were removed before the restore, because the backup may have extents with the same IDs.
func (s *Session) CheckRestoreAttempt(ctx context.Context, attempt Revision) (*RestoreTokens, error) {
	ctx, cancel := context.WithTimeout(ctx, restoreCheckTimeout)
	defer cancel()
	tokens, err := CheckRestoreProcedure.Call(ctx, s.client.leader, &attempt)
	for err == nil && Revision(s.reconciler.verifiedRevision.Load()) < attempt {
		s.reconciler.observeChanges(attempt, true)
		err = clock.Sleep(ctx, assignmentPollInterval)
	}
	return tokens, err
}
