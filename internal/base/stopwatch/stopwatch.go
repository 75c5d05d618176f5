// Package stopwatch divides the elapsed time of concurrent work among its activities.
package stopwatch

import (
	"sync"
	"time"
)

// Activity is something that goroutines do. While several activities are under way, the time counts for the first in this order.
type Activity int

const (
	// Reading is a read from a file, whether the disk or the operating system's cache serves it.
	Reading Activity = iota
	// Computing is holding a core.
	Computing
	// Queuing is waiting for a core.
	Queuing
	activityCount
)

// Totals has the time of each activity. The times are disjoint.
type Totals [activityCount]time.Duration

// Stopwatch is safe for concurrent use. The zero value is ready, and a nil *Stopwatch measures nothing.
type Stopwatch struct {
	mu sync.Mutex
	// counts has the number of goroutines in each activity, and totals is complete up to updateTime.
	counts     [activityCount]int
	totals     Totals
	updateTime time.Time
}

// Add changes the number of goroutines that are in activity by delta.
func (s *Stopwatch) Add(activity Activity, delta int) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.updateLocked()
	s.counts[activity] += delta
}

// GetTotals returns the times up to now.
func (s *Stopwatch) GetTotals() Totals {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.updateLocked()
	return s.totals
}

func (s *Stopwatch) updateLocked() {
	now := time.Now()
	for activity, count := range s.counts {
		if count > 0 {
			s.totals[activity] += now.Sub(s.updateTime)
			break
		}
	}
	s.updateTime = now
}
