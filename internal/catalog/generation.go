package catalog

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/rpc"
)

// GetGenerationProcedure returns the newest generation with which a worker has registered.
var GetGenerationProcedure = rpc.Procedure[struct{}, leader.Generation]{Method: 47}

// ServeGeneration adds the handler of GetGenerationProcedure to mux.
func (c *Client) ServeGeneration(mux *rpc.Mux) {
	GetGenerationProcedure.Handle(mux, func(context.Context, *struct{}) (*leader.Generation, error) {
		return new(c.leader.GetGeneration()), nil
	})
}

// CheckGeneration fails with errcode.CatalogUnavailable if a recovery has replaced the generation with the given number.
func (c *Client) CheckGeneration(number uint64) error {
	if newest := c.leader.GetGeneration().Number; number < newest {
		return errcode.New(errcode.CatalogUnavailable, "a recovery has replaced the coordinator's generation %d with generation %d", number, newest)
	}
	return nil
}

// observeGeneration drops the cached tables after a recovery, which may have lost their definitions.
func (c *Client) observeGeneration(generation leader.Generation) {
	if generation.Number <= c.leader.GetGeneration().Number {
		return
	}
	c.leader.SetGeneration(generation)
	if c.OnGeneration != nil {
		c.OnGeneration(generation)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.schemaRevision = 0
	clear(c.tables)
}
