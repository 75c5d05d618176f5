package loader

import (
	"context"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/overlap"
)

// The catalog exempts the loads of two named shards from rule 2, so that they are stored concurrently and may share a line.
// Their first and last records, and the rows inside their common times, are compared instead. That finds a copy, an extract and a correction.

// formatShardTag returns the tag of the loads of this source with the file's first row and partition, in any named shard.
// fileID is empty unless the load is followed.
func (f *fileLoad) formatShardTag(fileID string) string {
	return "shard-" + computeHash(fmt.Appendf(nil, "%q %s %q %s", f.config.Source, f.head.firstRow.Hash, fileID, f.head.partition))
}

func (f *fileLoad) getOwnShardTag() string {
	if f.log.start != nil {
		return f.formatShardTag(f.file.id)
	}
	return f.formatShardTag("")
}

// checkOtherShards refuses the file if a load of another shard may be a version of it. It adds to the condition of a first commit.
func (f *fileLoad) checkOtherShards(ctx context.Context, view inputView, isNew bool) error {
	if !f.comparesOtherShards() || (!isNew && f.config.OnConflict != Replace) {
		return nil
	}
	ownTag := f.getOwnShardTag()
	probes := []string{ownTag, f.formatShardTag("")}
	firstRowTag := f.head.firstRow.formatTag(firstRowTagPrefix)
	// A new file of a followed log may begin with the health check of a whole fleet, so only the loads of that log are searched for its first row.
	searchesOwnLog := f.log.start != nil && !f.isBacklog()
	if !searchesOwnLog {
		probes = append(probes, firstRowTag)
	}
	loads, err := f.config.Cluster.FindLoads(ctx, f.config.Table, probes)
	if err != nil {
		return err
	}
	if searchesOwnLog {
		logLoads, err := f.config.Cluster.FindLoadsOfLog(ctx, f.config.Table, formatLabel(f.config.Source), f.log.getLabel())
		if err != nil {
			return err
		}
		loads = append(loads, slices.DeleteFunc(logLoads, func(load client.Load) bool { return !slices.Contains(load.Tags, firstRowTag) })...)
	}
	if isNew && !hasStoredLoadWithTag(loads, ownTag) {
		f.absentTags = append(f.absentTags, ownTag) // The catalog then orders the first commits of two shards.
	}
	loads = slices.DeleteFunc(loads, func(load client.Load) bool { return !f.isOfOtherShard(load) || f.head.differsInPartition(load) })
	version, err := f.findVersion(ctx, view, loads)
	if err != nil || version.ID == "" {
		return err
	}
	return newOtherShardRefusal("begins like", version)
}

func (f *fileLoad) comparesOtherShards() bool {
	return f.config.Shard != "" && f.head.hasRow() && !f.isAsNew() && f.config.ReplacedLoadID == ""
}

func newOtherShardRefusal(relation string, version client.Load) error {
	return newRefusal("the file %s load %s (%s), which names shard %q. Pass that --shard to continue or replace it, or --replace-load "+
		"to move it. If the file has other requests, pass --as-new, or load it with its own --source", relation, version.ID, version.Name, version.Shard)
}

// formatEndTag returns the tag of the loads of this source whose files end with the lines of f.end, in any named shard.
// A load has it from its first commit on, when those lines are not stored yet.
func (f *fileLoad) formatEndTag() string {
	return "shard-end-" + computeHash(fmt.Appendf(nil, "%q %d %s", f.config.Source, f.end.LastHashes, f.head.partition))
}

// compareWithOtherShards refuses a file whose unstored part has the last two lines of a load of another shard, or its lines inside their common times.
// That finds a correction of the first or last records, and a copy without them. scan has that part, and has set f.end.
func (f *fileLoad) compareWithOtherShards(ctx context.Context, view inputView, scan overlap.Scan) error {
	if !f.comparesOtherShards() || f.end.LastHashes == nil {
		return nil
	}
	isExempt := func(load client.Load) bool { return !f.isOfOtherShard(load) || f.hasDifferentConstants(load) }
	endTag := f.formatEndTag()
	loads, err := f.config.Cluster.FindLoads(ctx, f.config.Table, []string{endTag})
	if err != nil {
		return err
	}
	f.requiresAbsentEnd = !hasStoredLoadWithTag(loads, endTag)
	if loads = slices.DeleteFunc(loads, isExempt); len(loads) > 0 {
		return f.newUnstoredPartRefusal("ends like", loads[0])
	}
	loads, err = f.config.Cluster.FindLoadsInRange(ctx, f.config.Table, formatLabel(f.config.Source), f.end.Times)
	if loads = slices.DeleteFunc(loads, isExempt); err != nil || len(loads) == 0 {
		return err
	}
	version, err := overlap.FindLoadWithEqualEnd(ctx, f.config.Cluster, f.table.Table, loads, f.end)
	if err != nil {
		return err
	} else if version.ID != "" {
		return f.newUnstoredPartRefusal("ends like", version)
	}
	version, err = overlap.FindLoadWithEqualInterior(ctx, f.newOverlapInput(view, scan), loads)
	if err != nil || version.ID == "" {
		return err
	}
	return f.newUnstoredPartRefusal("has, inside their common times, exactly the records of", version)
}

// newUnstoredPartRefusal advises no other shard or source for a grown file, because those would store the records of f.stored again.
func (f *fileLoad) newUnstoredPartRefusal(relation string, version client.Load) error {
	if f.stored.Offset == 0 {
		return newOtherShardRefusal(relation, version)
	}
	return newRefusal("the part of the file after load %s %s load %s (%s), which names shard %q. If that part has other requests, "+
		"pass --as-new. If the file has all records of load %[3]s, retract that load", f.stored.ID, relation, version.ID, version.Name, version.Shard)
}

func (f *fileLoad) hasDifferentConstants(load client.Load) bool {
	return overlap.HaveDifferentConstants(overlap.DigestConstants(f.config.Options.ConstantByColumn), load.Constants)
}

func (f *fileLoad) isOfOtherShard(load client.Load) bool {
	return load.Records > 0 && load.Source == formatLabel(f.config.Source) && load.Shard != "" && load.Shard != f.config.Shard
}

// findVersion returns one of loads that the file extends, is contained in, or shares its first two records with. It returns the zero Load if there is none.
func (f *fileLoad) findVersion(ctx context.Context, view inputView, loads []client.Load) (client.Load, error) {
	found, err := f.findContinuedLoad(ctx, view, loads, false)
	if err != nil || found.load.ID != "" {
		return found.load, err
	}
	for _, load := range loads {
		if !f.hasDifferentConstants(load) && f.file.beginsWith(view, findCheckpointAfterRow(load, f.head.firstRow)) {
			return load, nil
		}
	}
	return client.Load{}, nil
}

// findCheckpointAfterRow returns the first checkpoint of load that covers a record after firstRow, or the zero value.
func findCheckpointAfterRow(load client.Load, firstRow textPrefix) textPrefix {
	checkpoints, _ := decodeDigest(load.Digest, load.Offset) // A malformed digest has failed the match before.
	for _, next := range checkpoints {
		if next.offset > firstRow.Length+uint64(len("\r\n")) {
			return next.getTextPrefix()
		}
	}
	return textPrefix{}
}
