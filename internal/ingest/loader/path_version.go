package loader

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
)

// Every row of a price list can change at once, so its versions may share no record. In a table without
// times, nothing else tells them from new data, and the path identifies the file.

// listLoadsOfPath returns the other loads of the source that have stored content of the file's path.
func (f *fileLoad) listLoadsOfPath(ctx context.Context) ([]client.Load, error) {
	if f.file.isPipe() {
		return nil, nil
	}
	loads, err := f.config.Cluster.FindLoadsOfLog(ctx, f.config.Table, formatLabel(f.config.Source), f.log.getLabel())
	// The files of a log share its directory. The name of a load has the path as the command spelled it, which may be relative.
	return slices.DeleteFunc(loads, func(load client.Load) bool {
		return load.ID == f.stored.ID || load.Offset == 0 || filepath.Base(getLoadedPath(load)) != filepath.Base(f.file.path)
	}), err
}

// compareWithLoadsOfPath handles a new file that shares no record with any load. It sets f.replacedID, or fails, if the file is a version of one.
func (f *fileLoad) compareWithLoadsOfPath(ctx context.Context) error {
	_, hasTime := f.table.FindTimeColumn()
	isReplacing := f.config.OnConflict == Replace
	if f.stored.Offset > 0 || f.replacedID != "" || !isReplacing && (hasTime || f.isFollowed || f.isAsNew()) {
		return nil
	}
	loads, err := f.listLoadsOfPath(ctx)
	switch {
	case err != nil:
		return err
	case !isReplacing && len(loads) > 0:
		return newRefusal("the file has changed since load %s of its path, and the table has no time column. "+
			"Pass --replace if the file is a new version, or --as-new if it has further records", joinLoadIDs(loads))
	case !isReplacing:
		return nil
	case !hasTime && len(loads) == 1:
		f.replacedID = loads[0].ID
		return nil
	case (hasTime || len(loads) == 0) && slices.ContainsFunc(f.listedLoads, f.isFailedAttemptOfFile):
		return nil
	case len(loads) > 0:
		return fmt.Errorf("--replace found no load of this source that shares records with the file. If the file is a new version of "+
			"load %s of its path, pass --replace-load with that ID; a load without --replace would keep both", joinLoadIDs(loads))
	}
	return errNothingToReplace
}

// checkNoOtherLoadOfPath is checkNoOtherVersion for the versions that share no record.
func (f *fileLoad) checkNoOtherLoadOfPath(ctx context.Context) error {
	if _, hasTime := f.table.FindTimeColumn(); hasTime {
		return nil
	}
	loads, err := f.listLoadsOfPath(ctx)
	if err != nil || len(loads) == 0 {
		return err
	}
	return newRefusal("--replace has nothing to swap, because the file already has load %s, beside load %s of its path. If the file is a new "+
		"version, run retract --load for each earlier one; otherwise keep them. Then load the file without --replace", f.stored.ID, joinLoadIDs(loads))
}

// joinLoadIDs names the first few of loads, because the path of a rotated log has one for each file.
func joinLoadIDs(loads []client.Load) string {
	const maxNamedCount = 3
	var ids []string
	for _, load := range loads[:min(len(loads), maxNamedCount)] {
		ids = append(ids, load.ID)
	}
	if len(loads) > maxNamedCount {
		ids = append(ids, "another that shardstat loads lists")
	}
	return strings.Join(ids, " or ")
}
