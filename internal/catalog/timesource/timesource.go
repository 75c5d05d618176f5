// Package timesource derives the catalog time from the wall clocks of several nodes, so that no single clock can move it.
//
// A Source advances by the monotonic clock of its process. Wall clocks only correct it, and only when a
// majority of them agree. All times are microseconds since the Unix epoch.
package timesource

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	// Tolerance is the largest difference between wall clocks that agree.
	Tolerance = 2 * time.Second
	// confirmationLifetime lets a few rounds of readings fail before the time counts as unconfirmed.
	confirmationLifetime = 5 * time.Second
)

// ReadProcedure reads the clocks of a coordinator or a worker.
var ReadProcedure = rpc.Procedure[struct{}, Reading]{Method: 49}

// Reading is the clocks of one node at one instant.
type Reading struct {
	_        struct{} `cbor:",toarray"`
	WallTime int64
	// CatalogTime is the time of the node's Source, or 0 if it has none.
	CatalogTime int64
}

// ServeWallClock lets a node without a Source vote on the time.
func ServeWallClock(mux *rpc.Mux) {
	ReadProcedure.Handle(mux, func(context.Context, *struct{}) (*Reading, error) {
		return &Reading{WallTime: time.Now().UnixMicro()}, nil
	})
}

// FindMajorityTime returns the time on which a majority of witnessCount clocks agree. wallTimes holds the
// readings of those that answered. A single clock is never a majority, because nothing would check it.
func FindMajorityTime(wallTimes []int64, witnessCount int) (majorityTime int64, isFound bool) {
	sorted := slices.Sorted(slices.Values(wallTimes))
	var agreeing []int64
	for start, end := 0, 0; start < len(sorted); start++ {
		for end < len(sorted) && sorted[end]-sorted[start] <= Tolerance.Microseconds() {
			end++
		}
		if end-start > len(agreeing) {
			agreeing = sorted[start:end]
		}
	}
	if len(agreeing) <= max(witnessCount/2, 1) {
		return 0, false
	}
	return agreeing[(len(agreeing)-1)/2], true
}

// Source is one coordinator's estimate of the catalog time. The zero Source has no time yet.
// It is safe for concurrent use.
type Source struct {
	mu sync.Mutex
	// The time was anchorTime at the instant anchoredAt, of which only the monotonic reading is used.
	anchorTime int64
	anchoredAt time.Time
	// confirmedAt is the instant of the last round in which a majority agreed.
	confirmedAt time.Time
}

// GetEstimate returns the time, or 0 if it is unknown. committedTime is the time of the last command that
// this coordinator has applied. The result is before it only if a majority of the clocks is.
func (s *Source) GetEstimate(committedTime int64) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isConfirmedLocked() {
		s.advanceLocked(committedTime)
	}
	return s.getEstimateLocked()
}

// IsConfirmed reports whether a majority of the clocks agreed within the last few seconds.
func (s *Source) IsConfirmed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.isConfirmedLocked()
}

// AddReadings applies one round of readings, which are adjusted to the instant of the call, and returns the result
// of FindMajorityTime. Without a majority it adopts the latest catalog time among the readings: that
// restores the time of a restarted coordinator, and does not depend on the wall clock of any single node.
func (s *Source) AddReadings(readings []Reading, witnessCount int) (majorityTime int64, isFound bool) {
	wallTimes, latestCatalogTime := make([]int64, len(readings)), int64(0)
	for index, reading := range readings {
		wallTimes[index], latestCatalogTime = reading.WallTime, max(latestCatalogTime, reading.CatalogTime)
	}
	majorityTime, isFound = FindMajorityTime(wallTimes, witnessCount)
	s.mu.Lock()
	defer s.mu.Unlock()
	if isFound {
		s.anchorTime, s.anchoredAt, s.confirmedAt = majorityTime, time.Now(), time.Now()
	} else if !s.isConfirmedLocked() {
		s.advanceLocked(latestCatalogTime)
	}
	return majorityTime, isFound
}

func (s *Source) isConfirmedLocked() bool {
	return !s.confirmedAt.IsZero() && time.Since(s.confirmedAt) < confirmationLifetime
}

func (s *Source) getEstimateLocked() int64 {
	if s.anchorTime == 0 {
		return 0
	}
	return s.anchorTime + time.Since(s.anchoredAt).Microseconds()
}

func (s *Source) advanceLocked(lowerBound int64) {
	if lowerBound > s.getEstimateLocked() {
		s.anchorTime, s.anchoredAt = lowerBound, time.Now()
	}
}
