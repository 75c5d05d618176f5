package loader

import (
	"context"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/client"
)

// gap is a file whose lines the follower does not store. The catalog lists it as a load without records.
type gap struct {
	// fingerprint is the file's if it is known, so that loading the file removes the gap.
	fingerprint string
	path        string
}

// addGap tells the user about a gap at once. storeGaps lists it in the catalog.
func (f *follower) addGap(added gap, format string, arguments ...any) {
	if !slices.ContainsFunc(f.pendingGaps, func(other gap) bool { return other.fingerprint == added.fingerprint }) {
		f.pendingGaps = append(f.pendingGaps, added)
		f.notify("%s: gap: %s", f.path, fmt.Sprintf(format, arguments...))
	}
}

// newGapWithoutFingerprint returns the gap of a file that is missing or unreadable. keys tell it from the log's other gaps.
func (f *follower) newGapWithoutFingerprint(path string, keys ...any) gap {
	return gap{fingerprint: f.computeFingerprint(fmt.Appendln([]byte(f.tag), keys...)), path: path}
}

// storeGaps leaves the gaps pending while the table does not exist.
func (f *follower) storeGaps(ctx context.Context) error {
	for ; len(f.pendingGaps) > 0; f.pendingGaps = f.pendingGaps[1:] {
		if err := f.storeGap(ctx, f.pendingGaps[0]); isNotFound(err) || isConflict(err) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// storeGap does nothing if the gap is listed, or has been accepted.
func (f *follower) storeGap(ctx context.Context, missing gap) error {
	loads, err := f.config.Cluster.ListLoads(ctx, f.config.Table, missing.fingerprint)
	if err != nil || slices.ContainsFunc(loads, func(load client.Load) bool { return load.Offset == 0 }) {
		return err
	}
	id, err := f.allocateLoadID(ctx, missing.fingerprint, loads)
	if err != nil {
		return err
	}
	load := client.Load{ID: id, Name: f.formatLoadName(missing.path)}
	return SetAttributes(ctx, f.config.Cluster, f.config.Table, load, client.LoadAttributes{Source: formatLabel(f.config.Source), State: client.LoadGap})
}
