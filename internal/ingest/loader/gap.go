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
	// sample, unless nil, tells the file from others with its fingerprint.
	sample *sample
	// tags preserve the reason for a refusal across restarts.
	tags []string
}

// newGap returns the gap of a refused file. Only a file with all records of f.sample removes it.
func (f *fileLoad) newGap() gap {
	return gap{fingerprint: f.fingerprint, path: f.file.name, sample: f.sample, tags: f.gapTags}
}

// addGap tells the user about a gap at once. storeGaps lists it in the catalog.
func (f *follower) addGap(added gap, format string, arguments ...any) {
	if f.queueGap(added) {
		f.notify("%s: gap: %s", f.path, fmt.Sprintf(format, arguments...))
	}
}

// queueGap appends added to f.pendingGaps, unless its file already has a pending gap.
func (f *follower) queueGap(added gap) (isAdded bool) {
	isPending := slices.ContainsFunc(f.pendingGaps, func(other gap) bool {
		return other.fingerprint == added.fingerprint && (added.sample == nil || other.path == added.path)
	})
	if !isPending {
		f.pendingGaps = append(f.pendingGaps, added)
	}
	return !isPending
}

// newGapWithoutFingerprint returns the gap of a file that is missing or unreadable. keys tell it from the log's other gaps.
func (f *follower) newGapWithoutFingerprint(path string, keys ...any) gap {
	return gap{fingerprint: f.computeFingerprint(fmt.Appendln([]byte(f.tag), keys...)), path: path}
}

// storeGaps leaves the gaps pending while the table does not exist.
func (f *follower) storeGaps(ctx context.Context) error {
	for ; len(f.pendingGaps) > 0; f.pendingGaps = f.pendingGaps[1:] {
		err := f.storeGap(ctx, f.pendingGaps[0], f.formatGapTag())
		if err == nil {
			err = f.recordGaps(ctx, f.pendingGaps[0].fingerprint)
		}
		if isNotFound(err) || isConflict(err) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// removeGap accepts a result of newGapWithoutFingerprint.
func (f *follower) removeGap(ctx context.Context, listed gap) error {
	loads, err := f.config.Cluster.ListLoads(ctx, f.config.Table, listed.fingerprint)
	if err != nil || len(loads) == 0 {
		return err
	}
	attributes := loads[0].LoadAttributes
	attributes.State = client.LoadComplete
	return SetAttributes(ctx, f.config.Cluster, f.config.Table, loads[0], attributes)
}

// storeGap does nothing if the gap is listed or has been accepted, unless its file has got more records since.
func (l *Loader) storeGap(ctx context.Context, missing gap, extraTags ...string) error {
	attributes := client.LoadAttributes{State: client.LoadGap}
	if missing.sample != nil {
		attributes.Tags, attributes.Sample = missing.sample.listTags(), missing.sample.set.encode(missing.sample.set.recordCount)
	}
	hasSampleTags := len(attributes.Tags) > 0
	attributes.Tags = slices.Concat(attributes.Tags, missing.tags, extraTags)
	return l.storeEmptyLoad(ctx, missing, attributes, func(load client.Load) bool {
		if !hasSampleTags {
			return true
		}
		// The sketch of a file that repeats its records loses tags as the file grows, so the exact keys decide too.
		common := missing.sample.measureOverlap(load)
		return hasSample(load) && (missing.sample.compareWith(load).countMissingHashes() == 0 || (common.isConclusive && common.missingCount == 0))
	})
}

// storeEmptyLoad lists missing in the catalog, unless isListed accepts a load without records that has its fingerprint.
func (l *Loader) storeEmptyLoad(ctx context.Context, missing gap, attributes client.LoadAttributes, isListed func(client.Load) bool) error {
	loads, err := l.config.Cluster.ListLoads(ctx, l.config.Table, missing.fingerprint)
	if err != nil {
		return err
	}
	attributes.Source = formatLabel(l.config.Source)
	if index := slices.IndexFunc(loads, func(load client.Load) bool { return load.Offset == 0 && isListed(load) }); index >= 0 {
		listed := loads[index]
		hasGrown := hasSample(listed) && decodeRecordSet(attributes.Sample).recordCount > decodeRecordSet(listed.Sample).recordCount
		if listed.State == client.LoadIncomplete || !hasSample(client.Load{LoadAttributes: attributes}) || !hasGrown {
			return nil
		}
		return SetAttributes(ctx, l.config.Cluster, l.config.Table, listed, attributes)
	}
	// Another file with the fingerprint may be about to take the next plain ID, and its first commit would overwrite this load.
	id, err := l.allocateLoadID(ctx, missing.fingerprint+"g", loads)
	if err != nil {
		return err
	}
	return SetAttributes(ctx, l.config.Cluster, l.config.Table, client.Load{ID: id, Name: l.formatLoadName(missing.path)}, attributes)
}
