package coordinator

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/query/dispatch"
)

// RunDescription calls describe, which binds request.SQL without running it, as Execute runs a statement:
// with request.Timeout, an entry among the activity, and a share of the cores.
func (c *Coordinator) RunDescription(ctx context.Context, request *Request, describe func(context.Context) error) error {
	ctx, cancel, err := request.applyTimeout(ctx)
	if err != nil {
		return err
	}
	defer cancel()
	if err := c.checkLocalFaults(); err != nil {
		return err
	}
	ctx, request.entry = c.activity.Start(ctx, request.User, request.SQL)
	err = panics.CallTask(func() error { return c.cores.compute(ctx, request.User, describe) })
	return request.entry.Finish(dispatch.Stats{}, err)
}
