package loader

import (
	"context"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/overlap"
)

// The catalog exempts the loads of two named shards from rule 2, so that they are stored concurrently and may share a line.
// Their beginnings are compared instead, which finds a copy, a grown file and a correction.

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
	if f.config.Shard == "" || !f.head.hasRow() || f.isAsNew() || f.config.ReplacedLoadID != "" || (!isNew && f.config.OnConflict != Replace) {
		return nil
	}
	ownTag := f.getOwnShardTag()
	probes := []string{ownTag, f.formatShardTag("")}
	// A new file of a followed log may begin with the health check of a whole fleet.
	if f.log.start == nil || f.isBacklog() {
		probes = append(probes, f.head.firstRow.formatTag(firstRowTagPrefix))
	}
	loads, err := f.config.Cluster.FindLoads(ctx, f.config.Table, probes)
	if err != nil {
		return err
	}
	if isNew && !slices.ContainsFunc(loads, func(load client.Load) bool { return load.Offset > 0 && slices.Contains(load.Tags, ownTag) }) {
		f.absentTags = append(f.absentTags, ownTag) // The catalog then orders the first commits of two shards.
	}
	loads = slices.DeleteFunc(loads, func(load client.Load) bool { return !f.isOfOtherShard(load) || f.head.differsInPartition(load) })
	version, err := f.findVersion(ctx, view, loads)
	if err != nil || version.ID == "" {
		return err
	}
	return newRefusal("the file begins like load %s (%s), which names shard %q. Pass that --shard to continue or replace it, or --replace-load "+
		"to move it. If the file has other requests, pass --as-new, or load it with its own --source", version.ID, version.Name, version.Shard)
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
	constants := overlap.DigestConstants(f.config.Options.ConstantByColumn)
	for _, load := range loads {
		if !overlap.HaveDifferentConstants(constants, load.Constants) && f.file.beginsWith(view, findCheckpointAfterRow(load, f.head.firstRow)) {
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
