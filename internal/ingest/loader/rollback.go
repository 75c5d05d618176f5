package loader

import (
	"context"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// rollbackCheckPolls is the number of polls after which a follower compares its open loads with the catalog's.
const rollbackCheckPolls = 10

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
	if !hasEarlierLoad {
		if isLost, err := f.hasLostLoad(ctx, tagged); err != nil || !isLost {
			return false, err
		}
	}
	f.notify("%s: the catalog's loads are not those that this follower has left, as after a restore; reading its files again", f.path)
	if !hasEarlierLoad && f.releasedLoadID != "" {
		f.addGap(f.newGapWithoutFingerprint(f.path, f.releasedLoadID), "the catalog has lost the loads of files that the follower no longer "+
			"reads; ingest the rotated files without --follow; then run loads --accept")
	}
	for _, file := range f.files {
		file.source, file.stored, file.loadedView = nil, client.Load{}, inputView{}
	}
	f.openLoads, f.closedLoadID, f.positionLoadID = nil, "", ""
	return true, nil
}

// hasLostLoad reports whether an open load or the last closed one is gone, although it was not retracted and its table not dropped.
func (f *follower) hasLostLoad(ctx context.Context, tagged []client.Load) (bool, error) {
	tableByLoad := map[string]schema.TableID{f.closedLoadID: f.closedTableID}
	for id, load := range f.openLoads {
		tableByLoad[id] = load.tableID
	}
	for id, tableID := range tableByLoad {
		hasID := func(load client.Load) bool { return load.ID == id }
		if id == "" || slices.ContainsFunc(tagged, hasID) {
			continue
		}
		loads, err := f.config.Cluster.ListLoads(ctx, f.config.Table, id)
		if err == nil && !slices.ContainsFunc(loads, hasID) {
			loads, err = f.config.Cluster.ListRetractedLoads(ctx, f.config.Table, id)
		}
		if err != nil {
			return false, err
		}
		if !slices.ContainsFunc(loads, hasID) {
			if table, err := f.config.Cluster.GetTable(ctx, f.config.Table); err != nil || table.ID == uint32(tableID) {
				return err == nil, err
			}
		}
	}
	return false, nil
}
