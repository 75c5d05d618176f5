package coordinator

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/query/dispatch"
)

// statsCollector collects the cost of a statement's plans in the background, so that
// silent workers do not consume the timeout of its later steps. It is not safe for concurrent use.
type statsCollector struct {
	// collections is in the order of the plans.
	collections []*statsCollection
	running     panics.WaitGroup
	// failedPlan is the latest plan if it has failed, and otherwise nil. Its collection starts only if the statement continues,
	// so that a failed statement costs no further round.
	failedPlan *dispatch.Answer
}

type statsCollection struct {
	stats  dispatch.Stats
	cancel context.CancelFunc
}

// startCollection ignores the deadline of ctx, since an answer that is ready just before it needs its byte count too.
func (c *statsCollector) startCollection(ctx context.Context, answer *dispatch.Answer) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	collection := &statsCollection{cancel: cancel}
	c.collections = append(c.collections, collection)
	c.running.Go(func() { collection.stats = answer.CollectStats(ctx) })
}

// collectFailedPlan starts the collection of failedPlan, which the statement has replaced by another plan.
func (c *statsCollector) collectFailedPlan(ctx context.Context) {
	if c.failedPlan != nil {
		c.startCollection(ctx, c.failedPlan)
		c.failedPlan = nil
	}
}

// waitForTotal returns the sum over all plans. It must precede cancelCollections.
func (c *statsCollector) waitForTotal() (total dispatch.Stats) {
	c.running.Wait()
	for _, collection := range c.collections {
		total.Add(&collection.stats)
	}
	return total
}

// cancelCollections returns once no collection is running.
func (c *statsCollector) cancelCollections() {
	for _, collection := range c.collections {
		collection.cancel()
	}
	c.running.Wait()
}
