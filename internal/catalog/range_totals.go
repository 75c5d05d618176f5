package catalog

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/model/recordstats"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// ListRangeTotalsProcedure is the procedure of Client.ListRangeTotals.
var ListRangeTotalsProcedure = leader.Procedure[[]snapshot.BatchRange, []recordstats.RangeTotals]{Method: 41, Lane: rpc.Bulk}

// maxRangeCount limits one call, because the leader applies no command while it answers.
const maxRangeCount = 1024

// ListRangeTotals returns the totals of each of ranges, in order.
func (c *Client) ListRangeTotals(ctx context.Context, ranges []snapshot.BatchRange) (totals []recordstats.RangeTotals, _ error) {
	for chunk := range slices.Chunk(ranges, maxRangeCount) {
		reply, err := ListRangeTotalsProcedure.Call(ctx, c.leader, &chunk)
		if err != nil {
			return nil, err
		}
		totals = append(totals, *reply...)
	}
	return totals, nil
}
