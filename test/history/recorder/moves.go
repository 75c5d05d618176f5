package recorder

import (
	"context"
	"fmt"
	"net/http"

	"github.com/shardstat/shardstat/test/history"
)

// formatTableOptions returns the end of a CREATE TABLE. It is empty for the default, so that it suits earlier releases too.
func (c *Config) formatTableOptions() string {
	if c.ReplicaCount <= 2 {
		return ""
	}
	return fmt.Sprintf(" WITH (replicas = %d)", c.ReplicaCount)
}

// waitUntilAccepted requires that some coordinator accepts a request.
func (r *Recorder) waitUntilAccepted(ctx context.Context, name, method, path string, body any) {
	random := r.newRandom()
	r.WaitUntil(ctx, name+" succeeds", func() error {
		return getError(r.callJSON(ctx, method, ChooseElement(random, r.config.Coordinators...), path, body, nil))
	})
}

// SetReplicaCount sets the number of copies of history.Tables.
func (r *Recorder) SetReplicaCount(ctx context.Context, replicaCount int) {
	for _, table := range history.Tables {
		sql := fmt.Sprintf("ALTER TABLE %s SET (replicas = %d)", table, replicaCount)
		r.waitUntilAccepted(ctx, sql, http.MethodPost, "/v1/query", queryRequest{SQL: sql})
	}
}

// StartRebalance requires that a rebalance starts.
func (r *Recorder) StartRebalance(ctx context.Context) {
	r.waitUntilAccepted(ctx, "PUT /v1/rebalance", http.MethodPut, "/v1/rebalance", nil)
}

// WaitUntilRebalanced requires that all moves of a rebalance end.
func (r *Recorder) WaitUntilRebalanced(ctx context.Context) bool {
	return r.WaitUntil(ctx, "the rebalance ends", func() error {
		status, err := r.GetStatus(ctx)
		if err == nil && status.Rebalancing {
			return fmt.Errorf("status is %+v", status)
		}
		return err
	})
}
