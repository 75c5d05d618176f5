package driver

import (
	"context"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/rpc"
)

// MeasureSpeed returns the time that a worker takes for a fixed computation of about 15 ms, or gives up after the requested time.
// It does not wait for the queries' scheduler, and the worker times it, so neither the worker's share of the data nor its
// distance from the caller counts. The method is in the catalog's range, so that it adds no bytes to those of queries.
var MeasureSpeed = rpc.Procedure[time.Duration, time.Duration]{Method: 43}

func serveMeasureSpeed(_ context.Context, maxDuration *time.Duration) (*time.Duration, error) {
	// A computation of 5 ms often fits between two stalls of a throttled process.
	const stepCount, hashesPerStep = 1_600, 1_000
	startTime, digest := time.Now(), uint64(0)
	for range stepCount {
		for range hashesPerStep {
			digest = xxh3.HashStringSeed("each hash waits for the last", digest)
		}
		// A virtual clock does not advance during the computation, whose rest would only slow a simulation.
		if elapsed := time.Since(startTime); elapsed >= *maxDuration || elapsed == 0 {
			break
		}
	}
	return new(time.Since(startTime)), nil
}
