package catalog

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog/timesource"
	"github.com/shardstat/shardstat/internal/rpc"
)

// PingTimeout limits each call of PingCoordinatorsProcedure's handler.
const PingTimeout = time.Second

// PingCoordinatorsProcedure makes a worker call the given coordinators, and reports for each whether it has answered.
var PingCoordinatorsProcedure = rpc.Procedure[[]rpc.Peer, []bool]{Method: 46}

// ServeCoordinatorPings adds the handler of PingCoordinatorsProcedure to mux.
func ServeCoordinatorPings(mux *rpc.Mux, transport rpc.Transport) {
	PingCoordinatorsProcedure.Handle(mux, func(ctx context.Context, coordinators *[]rpc.Peer) (*[]bool, error) {
		ctx, cancel := context.WithTimeout(ctx, PingTimeout)
		defer cancel()
		hasAnswer := make([]bool, len(*coordinators))
		var calls panics.WaitGroup
		for index, coordinator := range *coordinators {
			calls.Go(func() {
				_, err := timesource.ReadProcedure.Call(ctx, transport, coordinator, &struct{}{})
				hasAnswer[index] = err == nil
			})
		}
		calls.Wait()
		return &hasAnswer, nil
	})
}
