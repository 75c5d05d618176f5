package liveness

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/rpc"
)

// PingTimeout is how long a peer that is already in doubt has to answer a ping.
const PingTimeout = 2 * time.Second

// FindUnreachableGroups returns the ascending indexes of the groups of which no peer answers a ping within timeout.
// It returns as soon as each group has an answer. The result means nothing if ctx has ended.
func (d *Detector) FindUnreachableGroups(ctx context.Context, groups [][]rpc.Peer, timeout time.Duration) []int {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unreachable := make([]int, len(groups))
	for index := range groups {
		unreachable[index] = index
	}
	var mu sync.Mutex
	var pings sync.WaitGroup
	isPinged := map[rpc.Peer]bool{}
	for _, peer := range slices.Concat(groups...) {
		if isPinged[peer] {
			continue
		}
		isPinged[peer] = true
		pings.Go(func() {
			if d.Ping(ctx, peer, timeout) != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			unreachable = slices.DeleteFunc(unreachable, func(index int) bool { return slices.Contains(groups[index], peer) })
			if len(unreachable) == 0 {
				cancel()
			}
		})
	}
	pings.Wait()
	return unreachable
}

// GetRoundTripAllowance returns how long a healthy peer may take to answer under the recent load, or 0 if no ping has measured that.
func (d *Detector) GetRoundTripAllowance() time.Duration {
	return roundTripFactor * d.getTypicalRoundTrip()
}
