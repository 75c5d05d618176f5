package loader

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/shardstat/shardstat/client"
)

// A follower knows the confirmed offset of each load of its log. If the catalog lacks one, as after a restore, the follower
// lists a gap and submits its files again. It removes that gap only if the catalog then has every confirmed range.

// rollbackCheckPolls is the number of polls after which a follower compares its loads with the catalog's.
const rollbackCheckPolls = 10

var errRolledBack = errors.New("the catalog has lost commits")

// rollback lasts from its detection until each file has been submitted again.
type rollback struct {
	gap         gap
	lostOffsets []confirmedOffset
}

// recordOffset makes confirmed the last of f.knownOffsets, unless it is zero or adds nothing to the entry of its load.
func (f *follower) recordOffset(confirmed confirmedOffset) {
	index := slices.IndexFunc(f.knownOffsets, func(known confirmedOffset) bool {
		return known.loadID == confirmed.loadID && known.tableID == confirmed.tableID && known.firstRowTag == confirmed.firstRowTag
	})
	if confirmed.loadID == "" || (index >= 0 && f.knownOffsets[index].offset >= confirmed.offset) {
		return
	} else if index >= 0 {
		f.knownOffsets = slices.Delete(f.knownOffsets, index, index+1)
	}
	f.knownOffsets = append(f.knownOffsets, confirmed)
}

// recordGap records a listed gap, because a rollback can lose it too.
func (f *follower) recordGap(ctx context.Context, listed client.Load) error {
	tableID, err := f.getTableID(ctx)
	if err == nil && listed.State == client.LoadGap {
		f.recordOffset(confirmedOffset{tableID: tableID, loadID: listed.ID})
	}
	return err
}

// recordInheritedLoads records the loads and gaps that earlier followers have left, because their files may be gone by the time of a rollback.
func (f *follower) recordInheritedLoads(ctx context.Context) error {
	tableID, err := f.getTableID(ctx)
	var loads []client.Load
	if err == nil {
		loads, err = f.config.Cluster.FindLoadsOfLog(ctx, f.config.Table, formatLabel(f.config.Source), f.log.getLabel())
	}
	if isMissingTable(err) {
		return nil
	}
	slices.SortStableFunc(loads, func(a, b client.Load) int { return getCommitTime(a).Compare(getCommitTime(b)) })
	for _, load := range loads {
		switch {
		case load.Offset == 0 && load.State == client.LoadGap:
			f.knownOffsets = append(f.knownOffsets, confirmedOffset{tableID: tableID, loadID: load.ID})
		case load.Records > 0 && load.Replaces == "":
			f.lastCommit = newConfirmedOffset(tableID, load)
			f.knownOffsets = append(f.knownOffsets, f.lastCommit)
		}
	}
	return err
}

// checkLatestOffsets returns errRolledBack if the follower's last commit, or the last offset that it has seen, is lost.
// A rollback that loses a commit also loses all later ones.
func (f *follower) checkLatestOffsets(ctx context.Context) error {
	return f.checkOffsets(ctx, slices.Compact(append([]confirmedOffset{f.lastCommit}, f.knownOffsets[max(0, len(f.knownOffsets)-1):]...)))
}

func (f *follower) checkOffsets(ctx context.Context, offsets []confirmedOffset) error {
	lost, err := f.listLostOffsets(ctx, offsets)
	if len(lost) > 0 {
		return errRolledBack
	}
	return err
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

// checkCatalog finds what has changed the catalog while the follower had nothing to commit: a restore, a new table or another follower.
func (f *follower) checkCatalog(ctx context.Context) error {
	// The epoch is read first, so that a restore during the comparison is compared again.
	table, tableErr := f.getTable(ctx)
	if err := cmp.Or(f.readMark(ctx), tableErr); err != nil {
		return err
	}
	isOfDroppedTable := func(known confirmedOffset) bool { return f.tables.wasDropped(known.tableID, table) }
	if slices.ContainsFunc(f.knownOffsets, isOfDroppedTable) {
		f.notify("%s: table %q has been replaced; loading the files of the log again", f.path, f.config.Table)
		f.knownOffsets = slices.DeleteFunc(f.knownOffsets, isOfDroppedTable)
		f.lastCommit = confirmedOffset{}
		f.resubmitFiles()
	}
	if err := f.checkLatestOffsets(ctx); err != nil || table.Epoch == f.heartbeat.epoch {
		return err
	}
	// Another loader may have repeated the last commit, so a new epoch requires a check of the earlier ones.
	if err := f.checkAllOffsets(ctx); err != nil {
		return err
	}
	if f.needsSearch { // Files have been resubmitted, and are not stored yet.
		return nil
	}
	f.heartbeat.ConfirmEpoch(table.Epoch)
	return nil
}

// checkAllOffsets is checkOffsets for f.knownOffsets, with one request for those that the log's loads still have.
func (f *follower) checkAllOffsets(ctx context.Context) error {
	loads, err := f.config.Cluster.FindLoadsOfLog(ctx, f.config.Table, formatLabel(f.config.Source), f.log.getLabel())
	if err != nil {
		return err
	}
	loadByID := map[string]client.Load{}
	for _, load := range loads {
		loadByID[load.ID] = load
	}
	isStored := func(known confirmedOffset) bool { return known.isContainedIn(loadByID[known.loadID]) }
	return f.checkOffsets(ctx, slices.DeleteFunc(slices.Clone(f.knownOffsets), isStored))
}

// resubmitFiles makes the next poll treat every file of the log as new.
func (f *follower) resubmitFiles() {
	for _, file := range f.files {
		file.resetIdentity()
		file.loadedView, file.refusalCount = inputView{}, 0
	}
	clear(f.isReleased)
	clear(f.isGapReported)
	f.needsSearch = true
}

// isRestoreConflict includes a missing table, because a restore removes it first, and a dropped one may be restored.
func isRestoreConflict(err error) bool {
	return isMissingTable(err) || (isConflict(err) && strings.Contains(err.Error(), "a restore is in progress"))
}

// isMissingTable is false for the not_found of a route, which a node of another role or release returns.
func isMissingTable(err error) bool {
	return isNotFound(err) && strings.Contains(err.Error(), "table ")
}

// beginRollback moves the lost offsets to f.rollback, and makes the next poll start over.
// It lists the gap first, because a follower that is killed before finishRollback forgets those offsets.
func (f *follower) beginRollback(ctx context.Context) error {
	lost, err := f.listLostOffsets(ctx, f.knownOffsets)
	if err == nil {
		err = f.subtractLostOffsets(ctx, lost)
	}
	if err == nil {
		err = f.readMark(ctx)
	}
	if err != nil {
		return err
	}
	f.notify("%s: the catalog's loads are not those that this follower has left, as after a restore; reading its files again", f.path)
	if f.resubmitFiles(); f.rollback == nil {
		// With a random key, neither an accepted gap nor that of another follower stands for this one.
		f.rollback = &rollback{gap: f.newGapWithoutContent(f.path, rand.Text())}
	}
	if _, err := f.storeEmptyLoad(ctx, f.rollback.gap, client.LoadGap, nil); err != nil {
		return err
	}
	f.rollback.lostOffsets, f.lastCommit = append(f.rollback.lostOffsets, lost...), confirmedOffset{}
	f.knownOffsets = slices.DeleteFunc(f.knownOffsets, func(known confirmedOffset) bool { return slices.Contains(lost, known) })
	return nil
}

// finishRollback follows a poll of all files. It removes the gap of f.rollback, or reports the ranges that are still lost.
func (f *follower) finishRollback(ctx context.Context) error {
	isPending := func(file *followedFile) bool {
		return file.refusalCount == 1 || (!file.isLive && file.hasPartialRecord && !file.loadedView.isFinal)
	}
	if f.rollback == nil || f.needsSearch || len(f.pendingGaps) > 0 || slices.ContainsFunc(f.files, isPending) {
		return nil
	}
	lost, err := f.listLostOffsets(ctx, f.rollback.lostOffsets)
	if err != nil {
		return err
	}
	for _, confirmed := range lost {
		if confirmed.offset == 0 {
			f.notify("%s: the catalog has lost the gap %s", f.path, confirmed.loadID)
		} else {
			f.notify("%s: the catalog has lost lines before byte %d of load %s", f.path, confirmed.offset, confirmed.loadID)
		}
	}
	if len(lost) > 0 {
		f.addGap(f.rollback.gap, "the catalog has lost lines of files that the follower no longer reads; "+
			"ingest the rotated files without --follow; then run loads --accept")
	} else if err := f.clearLoad(ctx, client.Load{ID: f.rollback.gap.fingerprint + "g0"}); err != nil {
		return err
	}
	f.rollback = nil
	return f.storeGaps(ctx)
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
	if err == nil && !f.holdsLease() { // Otherwise the renewal of the lease notices a new table.
		err = f.maybeRewindForNewTable(ctx)
	}
	if err == nil {
		err = f.maybeAdoptRestoredPlaceholder(ctx)
	}
	if isLast && (isRestoreConflict(err) || isNotFound(err)) {
		f.source, f.stored = nil, client.Load{} // No byte is known to be in the backup.
		return err
	}
	return nil
}

// maybeRewindForNewTable makes the next catchUp identify the pipe again if another table has taken the name of its own.
func (f *fileLoad) maybeRewindForNewTable(ctx context.Context) error {
	if f.source == nil {
		return nil
	}
	tableID, err := f.getTableID(ctx)
	if err == nil && tableID != f.table.ID {
		f.source = nil
	}
	return err
}

func getCommitTime(load client.Load) time.Time { return *cmp.Or(load.LastCommitTime, &time.Time{}) }
