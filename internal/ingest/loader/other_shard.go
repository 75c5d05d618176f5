package loader

import (
	"context"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/overlap"
)

// The catalog exempts the loads of two named shards from rule 2, so that they are stored concurrently and may share a line.
// Their first and last records are compared instead, which finds a copy, a grown file and a correction.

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
	return newOtherShardRefusal("begins", version)
}

func (f *fileLoad) comparesOtherShards() bool {
	return f.config.Shard != "" && f.head.hasRow() && !f.isAsNew() && f.config.ReplacedLoadID == ""
}

func newOtherShardRefusal(verb string, version client.Load) error {
	return newRefusal("the file %s like load %s (%s), which names shard %q. Pass that --shard to continue or replace it, or --replace-load "+
		"to move it. If the file has other requests, pass --as-new, or load it with its own --source", verb, version.ID, version.Name, version.Shard)
}

// compareEndWithOtherShards refuses a new file whose last two lines are in a load of another shard that ends at the same time.
// That finds a correction of the first records, and a copy without them. scan has all records of the file.
func (f *fileLoad) compareEndWithOtherShards(ctx context.Context, scan overlap.Scan) error {
	if !f.comparesOtherShards() || f.stored.Offset > 0 || f.isFollowed {
		return nil
	}
	firstTimes := client.UnboundedTimes
	if f.head.firstTime != 0 {
		firstTimes = getSecond(f.head.firstTime)
	}
	loads, err := f.config.Cluster.FindLoadsInRange(ctx, f.config.Table, formatLabel(f.config.Source), firstTimes)
	loads = slices.DeleteFunc(loads, func(load client.Load) bool { return !f.isOfOtherShard(load) || f.hasDifferentConstants(load) })
	if err != nil || len(loads) == 0 {
		return err
	}
	version, err := overlap.FindLoadWithEqualEnd(ctx, f.config.Cluster, f.table.Table, loads, scan)
	if err != nil || version.ID == "" {
		return err
	}
	return newOtherShardRefusal("ends", version)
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
