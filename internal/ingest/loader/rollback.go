package loader

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
)

// A follower knows the confirmed offset of each load of its log. If the catalog lacks one, as after a restore, the follower
// lists a gap and reads its files again. It removes that gap only if the catalog then has every confirmed range.

// rollbackCheckPolls is the number of polls after which a follower compares its loads with the catalog's.
const rollbackCheckPolls = 10

var errRolledBack = errors.New("the catalog has lost commits")

// rollback lasts from its detection until each file has been polled again.
type rollback struct {
	gap         gap
	lostOffsets []confirmedOffset
	// hasUnknownLoss is set if one of the follower's inheritedLoads was lost.
	hasUnknownLoss bool
}

// checkConfirmedOffsets returns errRolledBack if the last commit of the log is lost. It runs between the
// identification of a file and its commits, because storing that file again would hide the rollback of the others.
func (f *follower) checkConfirmedOffsets(ctx context.Context) error {
	lastOwnIndex := 0
	for index, known := range f.knownOffsets {
		if known.origin == earlierCommit {
			continue
		}
		if isLost, err := f.isRolledBack(ctx, known.confirmedOffset); err != nil {
			return err
		} else if isLost {
			return errRolledBack
		}
		if known.origin == ownCommit {
			lastOwnIndex = index
		}
	}
	// A rollback that loses a commit also loses all later ones.
	for index := range lastOwnIndex {
		f.knownOffsets[index].origin = earlierCommit
	}
	return nil
}

// identifyUnlessRolledBack is identify, followed by the follower's checkConfirmedOffsets.
func (f *fileLoad) identifyUnlessRolledBack(ctx context.Context, view inputView) error {
	err := f.identify(ctx, view)
	if err == nil && f.checkConfirmedOffsets != nil {
		if err = f.checkConfirmedOffsets(ctx); err != nil {
			f.source = nil
			f.resetIdentity()
		}
	}
	return err
}

// isRestoreConflict includes a missing table, because a restore removes it first, and a dropped one may be restored.
func isRestoreConflict(err error) bool {
	return isMissingTable(err) || (isConflict(err) && strings.Contains(err.Error(), "a restore is in progress"))
}

// isMissingTable is false for the not_found of a route, which a node of another role or release returns.
func isMissingTable(err error) bool {
	return isNotFound(err) && strings.Contains(err.Error(), "table ")
}

// detectRollback returns errRolledBack if the catalog's loads are not those that the follower has left.
func (f *follower) detectRollback(ctx context.Context) error {
	tagged, err := f.config.Cluster.FindLoads(ctx, f.config.Table, []string{f.tag})
	if err != nil {
		return err
	}
	isLost := slices.ContainsFunc(tagged, func(load client.Load) bool {
		return f.openLoads[load.ID] == nil || load.Offset < f.openLoads[load.ID].offset
	})
	if !isLost && len(f.knownOffsets) > 0 {
		// Another loader may have repeated the last commit, so the earlier ones are checked in turn.
		isLost, err = f.isRolledBack(ctx, f.knownOffsets[f.pollCount/rollbackCheckPolls%len(f.knownOffsets)].confirmedOffset)
	}
	if err != nil {
		return err
	} else if isLost {
		return errRolledBack
	}
	return f.checkConfirmedOffsets(ctx)
}

// listLostOffsets returns those of offsets for which isRolledBack holds.
func (f *follower) listLostOffsets(ctx context.Context, offsets []confirmedOffset) (lost []confirmedOffset, err error) {
	for _, confirmed := range offsets {
		if isLost, err := f.isRolledBack(ctx, confirmed); err != nil {
			return nil, err
		} else if isLost {
			lost = append(lost, confirmed)
		}
	}
	return lost, nil
}

// resumeAfterRollback moves the lost offsets to f.rollback, and makes the next poll start over.
// It lists the gap first, because a follower that is killed before finishRollback forgets those offsets.
func (f *follower) resumeAfterRollback(ctx context.Context) error {
	offsets := slices.Clone(f.inheritedLoads)
	for _, known := range f.knownOffsets {
		offsets = append(offsets, known.confirmedOffset)
	}
	lost, err := f.listLostOffsets(ctx, offsets)
	if err == nil {
		err = f.subtractLostOffsets(ctx, lost)
	}
	if err != nil {
		return err
	}
	f.notify("%s: the catalog's loads are not those that this follower has left, as after a restore; reading its files again", f.path)
	for _, file := range f.files {
		file.source, file.stored, file.loadedView, file.refusedView = nil, client.Load{}, inputView{}, inputView{}
	}
	f.openLoads, f.positionLoadID = nil, ""
	if len(lost) == 0 {
		return nil
	}
	if f.rollback == nil {
		// With a random key, neither an accepted gap nor that of another follower stands for this one.
		f.rollback = &rollback{gap: f.newGapWithoutFingerprint(f.path, rand.Text())}
	}
	isLost := map[confirmedOffset]bool{}
	for _, confirmed := range lost {
		if isLost[confirmed] = true; slices.Contains(f.inheritedLoads, confirmed) {
			f.rollback.hasUnknownLoss = true
		} else {
			f.rollback.lostOffsets = append(f.rollback.lostOffsets, confirmed)
		}
	}
	f.knownOffsets = slices.DeleteFunc(f.knownOffsets, func(known knownOffset) bool { return isLost[known.confirmedOffset] })
	f.inheritedLoads = slices.DeleteFunc(f.inheritedLoads, func(inherited confirmedOffset) bool { return isLost[inherited] })
	return f.storeGap(ctx, f.rollback.gap, f.formatGapTag())
}

// finishRollback follows a poll of all files. It removes the gap of f.rollback, or reports the ranges that are still lost.
func (f *follower) finishRollback(ctx context.Context) error {
	awaitsLastLine := func(file *followedFile) bool {
		return !file.isLive && file.hasPartialRecord && !file.loadedView.isFinal
	}
	if f.rollback == nil || slices.ContainsFunc(f.files, awaitsLastLine) {
		return nil
	}
	if err := f.storeGaps(ctx); err != nil { // The poll may have found lost gaps again.
		return err
	}
	lost, err := f.listLostOffsets(ctx, f.rollback.lostOffsets)
	if err != nil {
		return err
	}
	// An open load without a file gets its own gap when it is closed.
	lost = slices.DeleteFunc(lost, func(confirmed confirmedOffset) bool {
		open := f.openLoads[confirmed.loadID]
		return open != nil && len(f.listFilesOfLoad(open.stored)) == 0
	})
	for _, confirmed := range lost {
		f.reportLostOffset(confirmed)
	}
	if len(lost) > 0 || f.rollback.hasUnknownLoss {
		f.addGap(f.rollback.gap, "the catalog has lost lines of files that the follower no longer reads; "+
			"ingest the rotated files without --follow; then run loads --accept")
	} else if err := f.removeGap(ctx, f.rollback.gap); err != nil {
		return err
	} else {
		// A later rollback loses nothing with the removed gap.
		f.knownOffsets = slices.DeleteFunc(f.knownOffsets, func(known knownOffset) bool { return known.getFingerprint() == f.rollback.gap.fingerprint })
	}
	f.rollback = nil
	return nil
}

func (f *follower) reportLostOffset(lost confirmedOffset) {
	if lost.offset == 0 {
		f.notify("%s: the catalog has lost the gap %s", f.path, lost.loadID)
		return
	}
	name := "a rotated file that was not found"
	for _, file := range f.files {
		if known := file.getKnownOffset(); known.loadID == lost.loadID && known.firstRowTag == lost.firstRowTag {
			name = file.file.name
		}
	}
	f.notify("%s: the catalog has lost lines before byte %d of %s (load %s)", f.path, lost.offset, name, lost.loadID)
}

// getKnownOffset is getConfirmedOffset, and also covers a file of the history.
func (f *followedFile) getKnownOffset() confirmedOffset {
	if f.stored.Offset == 0 && f.description != nil {
		return f.description.confirmed
	}
	return f.getConfirmedOffset()
}

// maybeReportNewTable sets f.tableID. After DROP and CREATE, it names the rotated files whose loads were in the dropped table.
func (f *follower) maybeReportNewTable(ctx context.Context) error {
	tableID, err := f.getTableID(ctx)
	if err != nil || tableID == f.tableID {
		return err
	}
	if f.tableID = tableID; !slices.ContainsFunc(f.knownOffsets, func(known knownOffset) bool { return known.tableID != tableID }) {
		return nil
	}
	f.notify("%s: table %q has been replaced; the files that were rotated before are not loaded again", f.path, f.config.Table)
	for _, file := range f.files {
		if known := file.getKnownOffset(); !file.isLive && (file.isListed || file.isDisplaced()) && known.loadID != "" && known.tableID != tableID {
			f.notify("%s: not loaded, because its load was dropped with the table; ingest it without --follow to load it", file.file.name)
		}
	}
	return nil
}

// maybeRewindPipe makes the next catchUp identify the pipe again if its load has lost commits. An idle pipe meets no conflict.
// A failed check is an error only in the last poll, during a restore or without the table. An unreachable cluster still has its commits.
func (f *fileLoad) maybeRewindPipe(ctx context.Context, isLast bool) error {
	if isLast {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), pipeStopCheckTimeout)
		defer cancel()
	}
	isLost, err := f.isRolledBack(ctx, f.getConfirmedOffset())
	if isLost {
		f.source = nil
	}
	if isLast && (isRestoreConflict(err) || isNotFound(err)) {
		f.source, f.stored = nil, client.Load{} // No byte is known to be in the backup.
		return err
	}
	return nil
}
