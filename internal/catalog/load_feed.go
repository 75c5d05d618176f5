package catalog

import (
	"context"

	"github.com/shardstat/shardstat/internal/catalog/leader"
)

// ReadLoadFeedProcedure lets a worker serve feeds to loaders.
var ReadLoadFeedProcedure = leader.Procedure[LoadFeedRequest, LoadFeedPage]{Method: 57}

// LoadFeedRequest asks for the first MaxListedLoads changes of a feed with a number above AfterNumber.
//
// A feed has the latest change of each load whose LoadAttributes.Feed names it, or has named it. The numbers
// ascend with the commits, so a reader that caches many loads pays only for those that have changed.
type LoadFeedRequest struct {
	Table       string `cbor:"1,keyasint"`
	Feed        string `cbor:"2,keyasint"`
	AfterNumber uint64 `cbor:"3,keyasint"`
}

// LoadFeedPage has changes in ascending order. LastNumber is the AfterNumber of the next request.
type LoadFeedPage struct {
	Changes    []LoadChange `cbor:"1,keyasint"`
	LastNumber uint64       `cbor:"2,keyasint"`
}

// LoadChange describes a load after the latest commit that has set its attributes, or after its removal.
type LoadChange struct {
	LoadID string `cbor:"1,keyasint"`
	// Options is LoadAttributes.Options if the state is LoadComplete, and otherwise empty.
	Options string `cbor:"2,keyasint,omitempty"`
	// IsRemoved is set if the load was retracted or replaced, or no longer names the feed.
	IsRemoved bool `cbor:"3,keyasint,omitempty"`
}

// ReadLoadFeed returns one page of a feed. It is linearizable.
func (c *Client) ReadLoadFeed(ctx context.Context, request *LoadFeedRequest) (*LoadFeedPage, error) {
	return ReadLoadFeedProcedure.Call(ctx, c.leader, request)
}
