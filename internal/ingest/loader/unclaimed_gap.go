package loader

import (
	"context"
	"os"
	"slices"

	"github.com/shardstat/shardstat/client"
)

// gapRecheckPollCount is the number of polls that repeat the check of an unclaimed file. A loader removes only
// the gaps that are listed when it identifies a file, so it misses one that is listed between then and its commit.
const gapRecheckPollCount = 10

// unclaimedGap is the gap of a file that the follower of another log may be storing.
type unclaimedGap struct {
	locatedFile
	// lastPollCount is the follower's pollCount in the last poll that checks the file.
	lastPollCount int
}

func (f *follower) scheduleGapRecheck(nearby nearbyFile, description *rotatedFile) {
	if !slices.ContainsFunc(f.unclaimedGaps, func(other unclaimedGap) bool { return other.path == nearby.path }) {
		f.unclaimedGaps = append(f.unclaimedGaps, unclaimedGap{locatedFile{nearby, description}, f.pollCount + gapRecheckPollCount})
	}
}

// recheckUnclaimedGaps ignores errors, because they only leave a gap listed.
func (f *follower) recheckUnclaimedGaps(ctx context.Context) {
	f.unclaimedGaps = slices.DeleteFunc(f.unclaimedGaps, func(unclaimed unclaimedGap) bool {
		return f.pollCount > unclaimed.lastPollCount || f.maybeRemoveUnclaimedGap(ctx, unclaimed.locatedFile)
	})
}

// maybeRemoveUnclaimedGap removes the gap of file if a load has all of its bytes, and it has not changed since it was listed.
func (f *follower) maybeRemoveUnclaimedGap(ctx context.Context, file locatedFile) (isRemoved bool) {
	loads, err := f.config.Cluster.ListLoads(ctx, f.config.Table, file.description.fingerprint)
	index := slices.IndexFunc(loads, func(load client.Load) bool { return f.isGapOfFile(load, file) })
	if err != nil || index < 0 {
		return false
	}
	listed := loads[index]
	loads = slices.DeleteFunc(loads, func(load client.Load) bool {
		return load.Records == 0 || load.State != client.LoadComplete || load.Replaces != "" || !file.description.matchesLoad(load)
	})
	if len(loads) == 0 || !isStored(ctx, file.path, loads) {
		return false
	}
	if info, err := os.Stat(file.path); err != nil || getFileVersion(info) != getFileVersion(file.info) {
		return false
	}
	// Empty attributes, as in dismissFailedAttempts, do not suppress a later gap of the file, unlike those of an accepted gap.
	if SetAttributes(ctx, f.config.Cluster, f.config.Table, listed, client.LoadAttributes{}) != nil {
		return false
	}
	f.notify("%s: %s has been stored by another loader, so its gap is removed", f.path, file.path)
	return true
}

// isGapOfFile reports whether load is a gap that a follower of f.path has listed with the name and exactly the sample of file.
func (f *follower) isGapOfFile(load client.Load, file locatedFile) bool {
	records := file.description.sample.set
	return load.Offset == 0 && load.State == client.LoadGap && slices.Contains(load.Tags, f.formatGapTag()) &&
		load.Name == f.formatLoadName(file.path) && hasSample(load) && load.Sample == records.encode(records.recordCount)
}
