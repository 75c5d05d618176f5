package liveness

import (
	"slices"
	"sync"
	"time"
)

const (
	// The typical round trip is the upper quartile of the last sampleCount answers, of those younger than sampleLifetime.
	sampleCount    = 32
	sampleLifetime = 10 * time.Second
)

// roundTripSampler measures the load of a node and its peers. The zero roundTripSampler is ready for use.
type roundTripSampler struct {
	mu        sync.Mutex
	samples   [sampleCount]sample
	nextIndex int
}

type sample struct {
	answerTime time.Time
	roundTrip  time.Duration
}

func (s *roundTripSampler) addSample(roundTrip time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.samples[s.nextIndex], s.nextIndex = sample{time.Now(), roundTrip}, (s.nextIndex+1)%sampleCount
}

// getAllowance returns how long a healthy peer may take to answer under the recent load, or 0 if no answer has measured that.
func (s *roundTripSampler) getAllowance() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	roundTrips, oldest := make([]time.Duration, 0, sampleCount), time.Now().Add(-sampleLifetime)
	for _, sample := range s.samples {
		if sample.answerTime.After(oldest) {
			roundTrips = append(roundTrips, sample.roundTrip)
		}
	}
	if len(roundTrips) == 0 {
		return 0
	}
	slices.Sort(roundTrips)
	return roundTripFactor * roundTrips[len(roundTrips)*3/4]
}
