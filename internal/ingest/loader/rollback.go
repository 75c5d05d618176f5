package loader

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// rollbackCheckPolls is the number of polls after which a follower compares its open loads with the catalog's.
const rollbackCheckPolls = 10

// checkedOffsetCount is the number of confirmed offsets that outlast a check: those of the live file and of the two newest rotated ones.
const checkedOffsetCount = 3

var errRolledBack = errors.New("the catalog has lost commits")

// confirmedOffset is an offset that the catalog has reported for a load. Only a rollback decreases it.
type confirmedOffset struct {
	tableID schema.TableID
	loadID  string
	offset  uint64
}

func (f *fileLoad) getConfirmedOffset() confirmedOffset {
	if f.stored.Offset == 0 {
		return confirmedOffset{}
	}
	return confirmedOffset{tableID: f.table.ID, loadID: f.stored.ID, offset: f.stored.Offset}
}

// isRolledBack reports whether the load of confirmed has a lower offset or is gone, although it was not retracted and its table not dropped.
func (l *Loader) isRolledBack(ctx context.Context, confirmed confirmedOffset) (bool, error) {
	if confirmed.loadID == "" {
		return false, nil
	}
	hasID := func(load client.Load) bool { return load.ID == confirmed.loadID }
	loads, err := l.config.Cluster.ListLoads(ctx, l.config.Table, confirmed.loadID)
	if index := slices.IndexFunc(loads, hasID); err != nil || (index >= 0 && loads[index].Offset >= confirmed.offset) {
		return false, err
	}
	if loads, err = l.config.Cluster.ListRetractedLoads(ctx, l.config.Table, confirmed.loadID); err != nil || slices.ContainsFunc(loads, hasID) {
		return false, err
	}
	table, err := l.config.Cluster.GetTable(ctx, l.config.Table)
	return err == nil && table.ID == uint32(confirmed.tableID), err
}

// recordOffset makes confirmed the last of f.confirmedOffsets, unless it is zero.
func (f *follower) recordOffset(confirmed confirmedOffset) {
	if confirmed.loadID != "" {
		hasSameLoad := func(other confirmedOffset) bool { return other.loadID == confirmed.loadID }
		f.confirmedOffsets = append(slices.DeleteFunc(f.confirmedOffsets, hasSameLoad), confirmed)
	}
}

// checkConfirmedOffsets returns errRolledBack if one of f.confirmedOffsets is lost. It runs between the
// identification of a file and its commits, because storing that file again would hide the rollback of the others.
func (f *follower) checkConfirmedOffsets(ctx context.Context) error {
	for _, confirmed := range f.confirmedOffsets {
		if isLost, err := f.isRolledBack(ctx, confirmed); err != nil {
			return err
		} else if isLost {
			return errRolledBack
		}
	}
	// A rollback that loses a commit also loses all later ones.
	f.confirmedOffsets = f.confirmedOffsets[max(0, len(f.confirmedOffsets)-checkedOffsetCount):]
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

func isRestoreConflict(err error) bool {
	return isConflict(err) && strings.Contains(err.Error(), "a restore is in progress")
}

// maybeResumeAfterRollback starts over if the catalog has lost commits, as after a restore. Only the
// live file would otherwise notice that, by a conflict. It reports whether the follower has started over.
func (f *follower) maybeResumeAfterRollback(ctx context.Context) (bool, error) {
	tagged, err := f.config.Cluster.FindLoads(ctx, f.config.Table, []string{f.tag})
	if isNotFound(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	hasEarlierLoad := slices.ContainsFunc(tagged, func(load client.Load) bool {
		return f.openLoads[load.ID] == nil || load.Offset < f.openLoads[load.ID].offset
	})
	isLoadLost := false
	if !hasEarlierLoad {
		if isLoadLost, err = f.hasLostLoad(ctx, tagged); err != nil {
			return false, err
		}
	}
	if !hasEarlierLoad && !isLoadLost {
		if err := f.checkConfirmedOffsets(ctx); !errors.Is(err, errRolledBack) {
			return false, err
		}
	}
	needsLogGap := isLoadLost && (f.releasedLoadID != "" || f.hasPredecessor)
	if err := f.addRolledBackHistoryGaps(ctx, needsLogGap); err != nil {
		return false, err
	}
	f.notify("%s: the catalog's loads are not those that this follower has left, as after a restore; reading its files again", f.path)
	if needsLogGap {
		f.addGap(f.newGapWithoutFingerprint(f.path, f.releasedLoadID), "the catalog has lost the loads of files that the follower no longer "+
			"reads; ingest the rotated files without --follow; then run loads --accept")
	}
	for _, file := range f.files {
		file.source, file.stored, file.loadedView = nil, client.Load{}, inputView{}
	}
	f.openLoads, f.closedLoadID, f.positionLoadID, f.confirmedOffsets = nil, "", "", nil
	return true, nil
}

// hasLostLoad reports whether an open load or the last closed one is gone, although it was not retracted and its table not dropped.
func (f *follower) hasLostLoad(ctx context.Context, tagged []client.Load) (bool, error) {
	tableByLoad := map[string]schema.TableID{f.closedLoadID: f.closedTableID}
	for id, load := range f.openLoads {
		tableByLoad[id] = load.tableID
	}
	for id, tableID := range tableByLoad {
		if slices.ContainsFunc(tagged, func(load client.Load) bool { return load.ID == id }) {
			continue
		}
		if isLost, err := f.isRolledBack(ctx, confirmedOffset{tableID: tableID, loadID: id}); isLost || err != nil {
			return isLost, err
		}
	}
	return false, nil
}

// addRolledBackHistoryGaps lists the files of the history whose closed loads have lost lines, which a search may miss. They
// are not read, because a manual load may have stored them with other options. hasLogGap means that another gap covers the absent loads.
func (f *follower) addRolledBackHistoryGaps(ctx context.Context, hasLogGap bool) error {
	for _, file := range f.files {
		if file.description == nil || file.description.confirmed.loadID == "" || !f.history[file.description.distinctiveHash] {
			continue
		}
		confirmed := file.description.confirmed
		load, err := f.findLoad(ctx, f.config.Table, confirmed.loadID)
		if err != nil {
			return err
		}
		isLost := load.Offset > 0 && load.Offset < confirmed.offset
		if load.Offset == 0 && !hasLogGap {
			if isLost, err = f.isRolledBack(ctx, confirmed); err != nil {
				return err
			}
		}
		if isLost && !hasAnyTag(load, []string{f.tag, f.previousTag}) {
			f.addGap(f.newGapWithoutFingerprint(file.file.name, confirmed.loadID, "rollback"),
				"the catalog has lost the last lines of %s; ingest it without --follow; then run loads --accept", file.file.name)
		}
	}
	return nil
}

// maybeRewindPipe makes the next catchUp identify the pipe again if its load has lost commits. An idle pipe meets no conflict.
// A failed check is an error only if the follower stops during a restore or without its table. An unreachable cluster still has its commits.
func (f *fileLoad) maybeRewindPipe(ctx context.Context, isStopped bool) error {
	if isStopped {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), pipeStopCheckTimeout)
		defer cancel()
	}
	isLost, err := f.isRolledBack(ctx, f.getConfirmedOffset())
	if isLost {
		f.source = nil
	}
	if isStopped && (isRestoreConflict(err) || isNotFound(err)) {
		f.stored = client.Load{} // No byte is known to be in the backup.
		return err
	}
	return nil
}
