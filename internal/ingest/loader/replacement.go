package loader

import (
	"context"
	"errors"
	"fmt"

	"github.com/shardstat/shardstat/client"
)

// errValidRejects means that a file gives rows that its load lacks, although their content and options are equal.
var errValidRejects = errors.New("the table now accepts records that the load has quarantined")

// replacedLoad is the state of the load that a file replaces, as of their first comparison.
// A follower may still advance that load, and the swap must not retract records that the replacement lacks.
type replacedLoad struct {
	id string
	// offset is the offset up to which the swap may retract the load, whatever the replacement contains.
	offset uint64
	// isPrefixOfFile is set if the file has the content of the load, so that the offsets of both are comparable.
	isPrefixOfFile bool
	// isSwapDeferred is set if the last commit has left the replacement incomplete, because the load was beyond getMaxOffset.
	isSwapDeferred bool
	// inheritedTags let the follower of the load's log continue the replacement, whatever its path. They also have the paths of the load.
	inheritedTags []string
}

// getMaxOffset returns LoadRange.MaxReplacedOffset for a replacement that ends at endOffset.
func (r *replacedLoad) getMaxOffset(endOffset uint64) uint64 {
	if r.isPrefixOfFile {
		return max(r.offset, endOffset)
	}
	return r.offset
}

// compareReplacedLoad sets f.replaced, once for each value of f.replacedID.
func (f *fileLoad) compareReplacedLoad(ctx context.Context, view inputView) error {
	if f.replacedID == "" || f.replacedID == f.replaced.id {
		return nil
	}
	load, err := f.findLoad(ctx, f.config.Table, f.replacedID)
	if err != nil {
		return err
	}
	// The load may have lines that were appended after view, but none after currentView.
	currentView, _, err := f.file.getView()
	if err != nil {
		return err
	}
	if load.Digest == "" {
		return fmt.Errorf("table %q has no load %q to replace", f.config.Table, f.replacedID)
	}
	if err := f.checkNoUnfinishedReplacement(ctx, load); err != nil {
		return err
	}
	if f.replaced = (replacedLoad{id: load.ID, offset: load.Offset, inheritedTags: load.Tags}); load.Log != "" && !isPipeLoad(load) {
		f.replaced.inheritedTags = append(f.replaced.inheritedTags, f.formatAliasTag(load.Log))
	}
	if currentView.start = f.head.start; f.head.parser != nil && load.Offset > 0 {
		f.replaced.isPrefixOfFile = f.extendsLoad(currentView, load)
	}
	if f.replaced.isPrefixOfFile && currentView.size > view.size {
		f.replaced.offset = 0
	}
	return nil
}

// checkNoUnfinishedReplacement refuses to replace a hidden load, because the swap would leave its original visible beside the file.
func (f *fileLoad) checkNoUnfinishedReplacement(ctx context.Context, load client.Load) error {
	if load.Replaces == "" {
		return nil
	}
	original, err := f.findLoad(ctx, f.config.Table, load.Replaces)
	if err != nil || original.Digest == "" {
		return err
	}
	return newRefusal("load %s is an unfinished replacement of load %s, which queries still read. If the file corrects that load, "+
		"pass --replace-load %[2]s; otherwise run retract --load %[1]s first", load.ID, original.ID)
}

// extendsLoad reports whether view is known to begin with the content of load.
func (f *fileLoad) extendsLoad(view inputView, load client.Load) bool {
	found, err := f.matchView(view, []client.Load{load})
	return err == nil && found.stored != nil && found.load.ID == load.ID
}

// updateSwapDeferral sets f.replaced.isSwapDeferred before a swap at endOffset. The catalog repeats
// the check, but its conflict makes the loader read the whole file again, during which a busy log always grows.
func (f *fileLoad) updateSwapDeferral(ctx context.Context, endOffset uint64) error {
	load, err := f.findLoad(ctx, f.config.Table, f.replacedID)
	f.replaced.isSwapDeferred = load.Offset > f.replaced.getMaxOffset(endOffset)
	return err
}

// catchUpWithReplacedLoad is catchUp, repeated with the lines appended after view for as long as the swap is deferred.
func (f *fileLoad) catchUpWithReplacedLoad(ctx context.Context, view inputView) error {
	for {
		if err := f.catchUp(ctx, view); err != nil || f.replacedID == "" || !f.replaced.isSwapDeferred {
			return err
		}
		laterView, err := f.waitForView(ctx, f.file)
		if err != nil {
			return err
		}
		if !f.replaced.isPrefixOfFile || laterView.size <= view.size {
			return fmt.Errorf("load %s was not replaced, because it has got records during this command that the file may lack. Stop its follower, "+
				"add those records to the file if it lacks them, and run the command again; or run retract --load %s", f.replacedID, f.stored.ID)
		}
		view = laterView
	}
}

// checkNoValidRejects follows a pass of --replace that has continued a load to the end of view.
// The options digest cannot cover the retention cutoff, which decides what is quarantined and moves with the clock.
func (f *fileLoad) checkNoValidRejects(ctx context.Context, view inputView) error {
	if f.config.OnConflict != Replace || !f.config.Options.Quarantine || f.replacedID != "" || f.uncontinuableID != "" {
		return nil
	}
	if isRetained, err := f.isExpiredTimeRetained(ctx); err != nil {
		return err
	} else if isRetained {
		return errValidRejects
	}
	// The count covers a load without that tag.
	var whole expectation
	err := f.newScan(f.file, view, &f.head, scanRange{measured: &whole})(ctx, discardRows)
	if err == nil && whole.recordCount > f.stored.Records {
		return errValidRejects
	}
	return err
}
