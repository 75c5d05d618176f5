package loader

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/client"
)

// A follower never stores a file that begins with the content of a retracted or replaced load, unless
// a load that is at least as long has been stored from it since. Only ingest without --follow does that.

var errRetracted = errors.New("its load was retracted or replaced")

// listRetractedLoads omits the loads that had no visible record. Every file of a log may begin with the content of such a load.
func (l *Loader) listRetractedLoads(ctx context.Context, fingerprint string) ([]client.Load, error) {
	loads, err := l.config.Cluster.ListRetractedLoads(ctx, l.config.Table, fingerprint)
	return slices.DeleteFunc(loads, func(load client.Load) bool { return load.Records == 0 || load.Replaces != "" }), err
}

// checkNotRetracted fails if a retracted load matches a followed file better than all of loads.
func (f *fileLoad) checkNotRetracted(ctx context.Context, view inputView, loads []client.Load) error {
	if !f.isFollowed || !f.head.hasRow() {
		return nil
	}
	retracted, err := f.listRetractedLoads(ctx, f.head.fingerprint)
	retracted = slices.DeleteFunc(retracted, func(load client.Load) bool {
		return f.differsInFirstRow(view, load) || (!f.canContinue(load) && isFollowedLoad(load) && !f.isBacklog())
	})
	if err != nil || len(retracted) == 0 {
		return err
	}
	found, err := f.matchView(view, slices.Concat(retracted, loads))
	if err != nil {
		return err
	}
	isRetracted := func(load client.Load) bool {
		return slices.ContainsFunc(retracted, func(other client.Load) bool { return other.ID == load.ID })
	}
	hasLaterLines := found.stored != nil && f.head.parser != nil && f.file.hasTextAfter(view, found.load.Offset)
	if len(found.longerLoads) > 0 && isRetracted(found.longerLoads[0].load) {
		found.load, hasLaterLines = found.longerLoads[0].load, true // Its rows are gone, so nothing shows that it had the file's last lines.
	} else if !isRetracted(found.load) {
		return nil
	}
	if !hasLaterLines {
		return fmt.Errorf("%w (%s)", errRetracted, found.load.ID)
	}
	// The file may be a shorter copy of a log that has been loaded again.
	reloaded, err := f.findContinuedLoad(ctx, view, loads, f.defersShortFile(view))
	if err != nil || (reloaded.load.Offset > 0 && reloaded.stored == nil) {
		return err
	}
	if len(found.longerLoads) > 0 && f.defersShortFile(view) {
		return errMayGrow
	}
	return newRefusal("the file has lines after those of the retracted or replaced load %s, which would be stored again too", found.load.ID)
}

// explainConflict replaces a conflict with errRetracted if f.stored has been retracted during
// this run, so that the file is not stored again. A follower decides by the file's content instead.
func (f *fileLoad) explainConflict(ctx context.Context, storeErr error) error {
	if f.isFollowed || !isConflict(storeErr) {
		return storeErr
	}
	retracted, err := f.config.Cluster.ListRetractedLoads(ctx, f.config.Table, f.stored.ID)
	if err != nil && !isNotFound(err) { // The next attempt handles a dropped table.
		return err
	}
	if slices.ContainsFunc(retracted, func(load client.Load) bool { return load.ID == f.stored.ID }) {
		return fmt.Errorf("%w (%s) while this command was storing it; run the command again to load the file anyway", errRetracted, f.stored.ID)
	}
	return storeErr
}
