package overlap

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
)

const (
	// renewalInterval leaves time for two failed renewals before the catalog lets a waiter revoke the claim.
	renewalInterval = 1500 * time.Millisecond
	// A waiter polls at intervals that double between these bounds.
	minPollInterval, maxPollInterval = 10 * time.Millisecond, 320 * time.Millisecond
	// releaseTimeout lets an interrupted loader release its claim, but not wait for an unavailable catalog.
	releaseTimeout = time.Second
	// maxAttemptCount limits how often a comparison starts again because a load was retracted or the claim revoked.
	maxAttemptCount = 10
)

// claimReleases makes one waiter of this process poll as soon as the process has released a claim.
// The files of one command often wait for each other, and their range would otherwise be idle until the next poll.
var claimReleases = make(chan struct{})

// Guard brackets the passes over one file. The zero value is ready. It is not safe for concurrent use.
type Guard struct {
	claim string
	// release is nil unless claim is held.
	release func(context.Context)
	// unclaimedLoad is the ID of a polled load whose last comparison has found no intersecting load.
	unclaimedLoad string
}

// Begin waits for the concurrent loads of input's time range, claims that range, and returns a *ConflictError
// if a load may have one of the records. An error of input.Scan is returned as it is. After an error no claim is held.
func (g *Guard) Begin(ctx context.Context, input Input) error {
	g.End(ctx, nil)
	if input.IsPolled && g.unclaimedLoad == input.Load.ID {
		return nil
	}
	g.unclaimedLoad = ""
	file, err := summarizeFile(ctx, input.Table, input.Scan)
	if err != nil || file.recordCount == 0 {
		return err
	}
	for attemptCount := 1; ; attemptCount++ {
		if err = g.claimAndCompare(ctx, &input, file); err == nil {
			return nil
		}
		if g.End(ctx, nil); !errors.Is(err, errOutdated) || attemptCount == maxAttemptCount {
			return err
		}
	}
}

// GetClaim returns the client.LoadRange.Claim of the batches of the current pass. It is empty if they need none.
func (g *Guard) GetClaim() string { return g.claim }

// End releases the claim of a pass that has ended with passErr. After a conflict, the next pass takes a claim in any case.
func (g *Guard) End(ctx context.Context, passErr error) {
	if client.GetErrorCode(passErr) == string(errcode.Conflict) {
		g.unclaimedLoad = ""
	}
	if g.release != nil {
		g.release(ctx)
	}
	g.claim, g.release = "", nil
}

func (g *Guard) claimAndCompare(ctx context.Context, input *Input, file *fileSummary) (err error) {
	if g.claim, err = waitForClaim(ctx, input, file.times); err != nil {
		return err
	}
	g.release = keepClaim(ctx, input.Cluster, input.Table.Name, g.claim)
	loads, err := input.Cluster.FindLoadsOfClaim(ctx, input.Table.Name, g.claim)
	if err != nil {
		return markOutdated(err)
	}
	if len(loads) == 0 {
		g.unclaimedLoad = input.Load.ID
	}
	if len(loads) == 0 || input.IsAsNew {
		return nil
	}
	return compareWithLoads(ctx, input, file, loads)
}

func waitForClaim(ctx context.Context, input *Input, times client.TimeRange) (string, error) {
	load := &input.Load
	request := client.ClaimRequest{
		LoadID: load.ID, Times: times, Attributes: client.LoadAttributes{Source: load.Source, Replaces: load.Replaces, Provenance: load.Provenance},
	}
	for interval := minPollInterval; ; {
		response, err := input.Cluster.RequestClaim(ctx, input.Table.Name, request)
		switch {
		case err != nil:
			return "", err
		case response.Claim != "":
			return response.Claim, nil
		case response.BlockingLoad == "":
			continue
		case interval < maxPollInterval && 2*interval >= maxPollInterval && input.Notify != nil:
			input.Notify("waiting for load %s, which is storing records of the same source and time range", response.BlockingLoad)
		}
		// Jitter keeps the waiters from polling at the same moments, which would leave the range idle in between.
		select {
		case <-time.After(interval/2 + rand.N(interval)):
		case <-claimReleases:
		case <-ctx.Done():
			return "", ctx.Err()
		}
		interval = min(2*interval, maxPollInterval)
	}
}

// keepClaim renews claim until release is called. It ignores errors: a claim
// that is lost fails the next commit, and one that is not released can be revoked.
func keepClaim(ctx context.Context, cluster Cluster, table, claim string) (release func(context.Context)) {
	// A loader that is interrupted may still finish the batches that it has begun.
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	isStopped := make(chan struct{})
	panics.Go(panics.Exit, func() {
		defer close(isStopped)
		for clock.Sleep(ctx, renewalInterval) == nil {
			_, _ = cluster.RenewClaim(ctx, table, claim)
		}
	})
	return func(ctx context.Context) {
		cancel()
		<-isStopped
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
		defer cancel()
		_ = cluster.ReleaseClaim(ctx, table, claim)
		select {
		case claimReleases <- struct{}{}:
		default:
		}
	}
}
