package loader

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

// A follower that is killed loses the lines that it has read from its pipe and not stored, and cannot report that itself.
// So it keeps a leased load for as long as it runs. The catalog lists that load as incomplete once its commits stop.

// leaseRenewalInterval leaves time for a failed renewal before client.LeaseTimeout.
const leaseRenewalInterval = client.LeaseTimeout / 3

type pipeLease struct {
	// placeholder is a load without records, which has the lease until the pipe's own load does. Its ID is empty if there is none.
	placeholder client.Load
	// clearedIDs are the earlier placeholders, which a restore can bring back.
	clearedIDs []string
	// loadID is the pipe's own load if that has the lease.
	loadID    string
	renewedAt time.Time
}

// formatOpenPipeTag returns the tag of the leased loads of the source.
func (l *Loader) formatOpenPipeTag() string { return "open-" + l.hashWithSource([]byte(pipeLogLabel)) }

// maybeStartPipe lists the leased loads of the source's other pipes as incomplete, without waiting for their timeout, because
// a new command usually replaces one that has died. One that still runs undoes that with its next commit, as does a replay of the whole stream.
func (f *fileLoad) maybeStartPipe(ctx context.Context) error {
	if f.sourceNewestTime != nil {
		return nil
	}
	loads, err := f.config.Cluster.FindLoads(ctx, f.config.Table, []string{f.formatOpenPipeTag()})
	if err != nil && (!isMissingTable(err) || f.hasSeenTable.Load()) {
		return err
	}
	for _, load := range loads {
		state := client.LoadIncomplete
		if !load.IsLeased { // It has been accepted.
			state = load.State
		}
		if err := f.closePipeLoad(ctx, load, state); err != nil {
			return err
		}
	}
	return f.findSourceNewestTime(ctx)
}

// holdsLease reports whether this command has made a commit of the pipe's own load.
func (f *fileLoad) holdsLease() bool { return f.lease.loadID != "" && f.lease.loadID == f.stored.ID }

// renewLease does nothing after a recent commit, and while the table does not exist.
func (f *fileLoad) renewLease(ctx context.Context) (err error) {
	switch {
	case !f.isPipeOpen || f.sourceNewestTime == nil || f.getTime().Sub(f.lease.renewedAt) < leaseRenewalInterval:
		return nil
	case f.holdsLease():
		if _, err = f.commitChunk(ctx, newEmptyChunk(f.stored), f.stored.LoadAttributes); isConflict(err) {
			return f.reviewLease(ctx)
		}
		return err
	case f.lease.placeholder.ID == "":
		f.lease.placeholder = client.Load{ID: f.computeFingerprint([]byte(rand.Text())) + "0", Name: f.formatLoadName(f.file.name)}
	}
	attributes := client.LoadAttributes{Source: formatLabel(f.config.Source), Tags: []string{f.formatOpenPipeTag()}, IsLeased: true}
	if err = SetAttributes(ctx, f.config.Cluster, f.config.Table, f.lease.placeholder, attributes); err == nil {
		f.lease.renewedAt = f.getTime()
	} else if isNotFound(err) || isConflict(err) {
		f.lease.placeholder, err = client.Load{}, nil
	}
	return err
}

// reviewLease follows a conflict of a renewal. A load that has not changed keeps the lease, because a restore or a change of the table has caused that.
func (f *fileLoad) reviewLease(ctx context.Context) error {
	current, err := f.findLoad(ctx, f.config.Table, f.stored.ID)
	switch {
	case err != nil:
		return err
	case current.Digest == f.stored.Digest:
		f.source = nil // The next pass fetches the table again.
	default:
		f.lease.loadID = "" // The load was retracted or rolled back, another pipe has continued it, or its table is gone.
		return f.maybeRewindForNewTable(ctx)
	}
	return nil
}

func (f *fileLoad) clearPlaceholder(ctx context.Context) error {
	if f.lease.placeholder.ID == "" {
		return nil
	}
	// A new digest fails the commit of a successor that has found the placeholder just before, and would list it for good.
	request := newLoadRequest(f.config.Table, f.lease.placeholder, newEmptyChunk(f.lease.placeholder))
	request.Load.StartDigest, request.Load.EndDigest, request.Load.Attributes = "", "cleared", &client.LoadAttributes{}
	if _, err := f.config.Cluster.WriteBatch(ctx, request); err != nil && !isConflict(err) {
		return err
	}
	f.lease.clearedIDs = append(f.lease.clearedIDs, f.lease.placeholder.ID)
	f.lease.placeholder = client.Load{}
	return nil
}

// maybeAdoptRestoredPlaceholder makes the next successful pass clear a placeholder again whose clearing a restore has lost.
func (f *fileLoad) maybeAdoptRestoredPlaceholder(ctx context.Context) error {
	if f.lease.placeholder.ID != "" || len(f.lease.clearedIDs) == 0 {
		return nil
	}
	loads, err := f.config.Cluster.FindLoads(ctx, f.config.Table, []string{f.formatOpenPipeTag()})
	for _, load := range loads {
		if slices.Contains(f.lease.clearedIDs, load.ID) {
			f.lease.placeholder = load
		}
	}
	return err
}

// closeRefusedPipe follows the gap of a refused pipe. That lists the unstored lines, so its load need not be listed for them too.
func (f *fileLoad) closeRefusedPipe(ctx context.Context) error {
	if !f.isFollowed || f.stored.Offset == 0 || !isPipeLoad(f.stored) || slices.ContainsFunc(f.stored.Tags, isExpectationTag) {
		return nil
	}
	return f.closePipeLoad(ctx, f.stored, client.LoadComplete)
}

// closePipeLoad gives load state, and ends its lease. It does nothing if load has advanced.
func (l *Loader) closePipeLoad(ctx context.Context, load client.Load, state string) error {
	attributes := load.LoadAttributes
	attributes.State, attributes.IsLeased = state, false
	attributes.Tags = slices.DeleteFunc(slices.Clone(load.Tags), func(tag string) bool { return tag == l.formatOpenPipeTag() })
	if err := SetAttributes(ctx, l.config.Cluster, l.config.Table, load, attributes); !isConflict(err) {
		return err
	}
	return nil
}

// AcceptLoad takes load off the list of incomplete loads. It is a conflict if the load has advanced.
func AcceptLoad(ctx context.Context, cluster *client.Client, table string, load client.Load) error {
	if slices.Contains(load.Tags, loadtag.ReplacedOriginalTag) {
		return fmt.Errorf("load %s is a copy of a load that has been replaced, so its records may be missing; "+
			"ingest its prefix again, or run retract --load if the object is gone", load.ID)
	}
	attributes := load.LoadAttributes
	attributes.State, attributes.IsLeased = client.LoadComplete, false
	return SetAttributes(ctx, cluster, table, load, attributes)
}
