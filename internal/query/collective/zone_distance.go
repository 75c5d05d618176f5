package collective

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

const (
	// distanceLifetime is the age from which a query starts a new measurement.
	distanceLifetime = 30 * time.Second
	// distancePingCount pings go to each zone. The fastest one shows the distance, and the others a new connection or a busy worker.
	distancePingCount = 3
)

// zoneDistance is the round trip from a root to its most distant zone. The children there finish that much later than
// their siblings without being slow, and a hedge would only wait for the same link.
type zoneDistance struct {
	detector *liveness.Detector

	mu        sync.Mutex
	roundTrip time.Duration
	// startTime is that of the last measurement.
	startTime time.Time
}

// getRoundTrip returns the last result, or 0, without waiting for a measurement. It does not ping the workers in the sorted list down.
func (z *zoneDistance) getRoundTrip(directory *Directory, down []snapshot.WorkerID) time.Duration {
	if len(directory.Zones) == 0 {
		return 0
	}
	z.mu.Lock()
	defer z.mu.Unlock()
	if time.Since(z.startTime) > distanceLifetime {
		z.startTime = time.Now()
		panics.Go(panics.Ignore, func() { z.measureRoundTrip(directory, down) })
	}
	return z.roundTrip
}

func (z *zoneDistance) measureRoundTrip(directory *Directory, down []snapshot.WorkerID) {
	members := directory.groupByZone(down)
	roundTrips := make([]time.Duration, len(members))
	var pings panics.WaitGroup
	for zone, workers := range members {
		if len(workers) == 0 {
			continue
		}
		pings.Go(func() {
			var samples []time.Duration
			for range distancePingCount {
				sendTime := time.Now()
				if z.detector.Ping(context.Background(), directory.Peers[workers[0]], liveness.FailureAge) != nil {
					return
				}
				samples = append(samples, time.Since(sendTime))
			}
			roundTrips[zone] = slices.Min(samples)
		})
	}
	pings.Wait()
	z.mu.Lock()
	defer z.mu.Unlock()
	z.roundTrip = slices.Max(roundTrips)
}
