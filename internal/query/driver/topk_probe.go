package driver

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/query/operation"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/topk"
)

var _ topk.Prober = (*topKCluster)(nil)

// ProbeTask implements topk.Prober with the driver's own task. Only a pattern on the key selects flat keys that a task can list quickly.
func (c *topKCluster) ProbeTask(ctx context.Context, request topk.Request) (report []byte, recordCount uint64, _ error) {
	isKeyPattern := func(conjunct plan.Predicate) bool {
		return (conjunct.Operator == plan.Like || conjunct.Operator == plan.NotLike) && conjunct.Column == c.scope.Column
	}
	if c.request.WarmupTurn > 0 || !slices.ContainsFunc(plan.ListConjuncts(c.scope.Filter), isKeyPattern) {
		return nil, 0, nil
	}
	report, recordCount, stats, err := c.root.RunOwnTask(ctx, c.data.parts, operation.EncodeTopK(&c.scope, &request))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mu.reply.Total.Add(stats)
	return report, recordCount, err
}
