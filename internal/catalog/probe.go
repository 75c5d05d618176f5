package catalog

import (
	"context"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/catalog/timesource"
	"github.com/shardstat/shardstat/internal/rpc"
)

// ProbeTimeout limits each call of ProbeCoordinatorsProcedure's handler.
const ProbeTimeout = time.Second

// ProbeCoordinatorsProcedure makes a worker call the given coordinators, and reports for each whether it has answered.
var ProbeCoordinatorsProcedure = rpc.Procedure[[]rpc.Peer, []bool]{Method: 46}

// ServeProbes adds the handler of ProbeCoordinatorsProcedure to mux.
func ServeProbes(mux *rpc.Mux, transport rpc.Transport) {
	ProbeCoordinatorsProcedure.Handle(mux, func(ctx context.Context, coordinators *[]rpc.Peer) (*[]bool, error) {
		ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
		defer cancel()
		hasAnswer := make([]bool, len(*coordinators))
		var calls sync.WaitGroup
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
