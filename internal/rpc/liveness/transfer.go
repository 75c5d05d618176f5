package liveness

import (
	"context"
	"time"
)

const (
	// SampleBytes is the size of the transfer that measures the link to a Watch's Control.
	SampleBytes = 32 << 10
	// The first sample is due after a ping has waited for firstSampleAge, and each further one after sampleAgeFactor times as long.
	firstSampleAge  = 500 * time.Millisecond
	sampleAgeFactor = 4
)

// transfer is the replies behind which the answer to a ping is queued.
type transfer struct {
	startTime  time.Time
	startBytes uint64
	// sampleAge is the age at which the next sample is due.
	sampleAge time.Duration
}

// isControlFaster reports whether Control delivers a sample laggingFactor times as fast as the peer has delivered current.
//
// The bottleneck is then the peer's link, and another peer would finish sooner. A ping of Control cannot
// show that, since it also overtakes the transfer on the caller's own link, where a second one only doubles the wait.
func (w *Watch) isControlFaster(ctx context.Context, current *transfer, receivedBytes uint64) bool {
	age := time.Since(current.startTime)
	if w.FetchSample == nil || age < current.sampleAge {
		return false
	}
	current.sampleAge = sampleAgeFactor * age
	ctx, cancel := context.WithTimeout(ctx, age*SampleBytes/time.Duration(laggingFactor*(receivedBytes-current.startBytes)))
	defer cancel()
	return w.FetchSample(ctx) == nil
}
