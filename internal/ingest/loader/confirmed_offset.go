package loader

import (
	"context"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// confirmedOffset is an offset that the catalog has reported for a load. Only a rollback decreases it.
type confirmedOffset struct {
	tableID schema.TableID
	loadID  string
	// offset is 0 for a gap, of which only the existence is confirmed.
	offset uint64
	// digest and firstRowTag identify the content, because a rollback frees the IDs of the files with one fingerprint.
	digest, firstRowTag string
}

func newConfirmedOffset(tableID schema.TableID, load client.Load) confirmedOffset {
	return confirmedOffset{tableID: tableID, loadID: load.ID, offset: load.Offset, digest: load.Digest, firstRowTag: findFirstRowTag(load)}
}

// findFirstRowTag returns "" for the load of a file without a banner.
func findFirstRowTag(load client.Load) string {
	tagPrefix, _, _ := strings.Cut(firstRowTagFormat, "%")
	if index := slices.IndexFunc(load.Tags, func(tag string) bool { return strings.HasPrefix(tag, tagPrefix) }); index >= 0 {
		return load.Tags[index]
	}
	return ""
}

func (f *fileLoad) getConfirmedOffset() confirmedOffset {
	if f.stored.Offset == 0 {
		return confirmedOffset{}
	}
	return newConfirmedOffset(f.table.ID, f.stored)
}

func (c confirmedOffset) getFingerprint() string {
	return c.loadID[:strings.LastIndex(c.loadID, "-")+1]
}

// isContainedIn reports whether load, which has the fingerprint of c, reaches c.offset and is not known to have other content.
func (c confirmedOffset) isContainedIn(load client.Load) bool {
	if c.offset == 0 {
		return load.ID == c.loadID
	}
	if tag := findFirstRowTag(load); load.Offset < c.offset || (tag != "" && c.firstRowTag != "" && tag != c.firstRowTag) {
		return false
	}
	// A malformed digest has no checkpoints here, and fails the identification of its file.
	confirmed, _ := decodeDigest(c.digest, c.offset)
	current, _ := decodeDigest(load.Digest, load.Offset)
	return !slices.ContainsFunc(confirmed, func(own checkpoint) bool {
		return slices.ContainsFunc(current, func(other checkpoint) bool {
			return other.offset == own.offset && other.sum[:checkpointSumBytes] != own.sum[:checkpointSumBytes]
		})
	})
}

// isRolledBack reports whether the catalog lacks a part of confirmed, although its load was not retracted and its table not dropped.
func (l *Loader) isRolledBack(ctx context.Context, confirmed confirmedOffset) (bool, error) {
	if confirmed.loadID == "" {
		return false, nil
	}
	// The first prefix usually suffices. All loads of a log with a banner have the second.
	for _, idPrefix := range []string{confirmed.loadID, confirmed.getFingerprint()} {
		loads, err := l.config.Cluster.ListLoads(ctx, l.config.Table, idPrefix)
		if err != nil || slices.ContainsFunc(loads, confirmed.isContainedIn) {
			return false, err
		}
		loads, err = l.config.Cluster.ListRetractedLoads(ctx, l.config.Table, idPrefix)
		if err != nil || slices.ContainsFunc(loads, func(load client.Load) bool { return load.ID == confirmed.loadID }) {
			return false, err
		}
	}
	tableID, err := l.getTableID(ctx)
	return err == nil && tableID == confirmed.tableID, err
}

func (l *Loader) getTableID(ctx context.Context) (schema.TableID, error) {
	table, err := l.config.Cluster.GetTable(ctx, l.config.Table)
	if err != nil {
		return 0, err
	}
	return schema.TableID(table.ID), nil
}

// offsetOrigin says what a follower knows about the time of the commit behind a confirmedOffset.
type offsetOrigin int

const (
	// earlierCommit precedes a checked commit of this follower, or belongs to a file that it has only described.
	earlierCommit offsetOrigin = iota
	// observedCommit is another loader's, and may be the last one of the log.
	observedCommit
	ownCommit
)

type knownOffset struct {
	confirmedOffset
	origin offsetOrigin
}

// recordOffset makes confirmed the last of f.knownOffsets, unless it is zero or adds nothing to the entry of its load.
func (f *follower) recordOffset(confirmed confirmedOffset, origin offsetOrigin) {
	if confirmed.loadID == "" {
		return
	}
	if index := slices.IndexFunc(f.knownOffsets, func(known knownOffset) bool {
		return known.loadID == confirmed.loadID && known.tableID == confirmed.tableID && known.firstRowTag == confirmed.firstRowTag
	}); index >= 0 {
		if known := f.knownOffsets[index]; known.offset > confirmed.offset || (known.offset == confirmed.offset && known.origin >= origin) {
			return
		}
		f.knownOffsets, origin = slices.Delete(f.knownOffsets, index, index+1), max(origin, observedCommit)
	}
	f.knownOffsets = append(f.knownOffsets, knownOffset{confirmedOffset: confirmed, origin: origin})
}

// recordGaps records the listed gaps with fingerprint, because a rollback can lose them too.
func (f *follower) recordGaps(ctx context.Context, fingerprint string) error {
	tableID, err := f.getTableID(ctx)
	if err != nil {
		return err
	}
	loads, err := f.config.Cluster.ListLoads(ctx, f.config.Table, fingerprint)
	f.recordListedGaps(tableID, loads)
	return err
}

func (f *follower) recordListedGaps(tableID schema.TableID, loads []client.Load) {
	for _, load := range loads {
		if load.State == client.LoadGap && load.Offset == 0 {
			f.recordOffset(newConfirmedOffset(tableID, load), observedCommit)
		}
	}
}

// formatGapTag returns the tag of the gaps that the followers of f.path have listed.
func (f *follower) formatGapTag() string { return "gap-" + strings.TrimPrefix(f.tag, followTagPrefix) }

// formatClosedTag returns the tag of the loads that a follower has closed while liveID was the load of the live file.
func (f *follower) formatClosedTag(liveID string) string {
	return "closed-" + computeHash([]byte(f.tag+liveID))
}

// recordInheritedLoads records the gaps of earlier followers, the loads that one has left open, and those that it has closed during their
// lifetime. All its other commits precede the creation of one of the former, whose loss therefore stands for them.
func (f *follower) recordInheritedLoads(ctx context.Context, tableID schema.TableID, loads []client.Load) error {
	tags := []string{f.formatGapTag()}
	for _, load := range loads {
		tags = append(tags, f.formatClosedTag(load.ID))
		if f.history == nil {
			f.inheritedLoads = append(f.inheritedLoads, confirmedOffset{tableID: tableID, loadID: load.ID})
		}
	}
	tagged, err := f.findLoadsWithProbes(ctx, tags)
	if len(loads) == 0 && isNotFound(err) {
		return nil // A missing table has no gaps.
	}
	f.recordListedGaps(tableID, tagged)
	for _, load := range slices.Concat(tagged, loads) {
		if load.Records > 0 {
			f.recordOffset(newConfirmedOffset(tableID, load), observedCommit)
		}
	}
	return err
}
