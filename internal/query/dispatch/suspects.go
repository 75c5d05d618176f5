package dispatch

import (
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// Among 1,000 workers some are late in every query, and the other copy of their data is not cached. So a
// worker is avoided only after its second delay or failure, and then briefly. Each repetition soon after
// quadruples the time, so that a worker that stays slow delays a few queries in all.
const (
	firstAvoidance = 250 * time.Millisecond
	// driverAvoidance is longer, because a stalled driver takes longer to detect.
	driverAvoidance = 4 * time.Second
	maxAvoidance    = time.Minute
	// driverExclusion is the time after an avoidance for which a worker drives no query. A slow
	// driver delays every round, so a worker shows as a leaf whether it has recovered.
	driverExclusion = time.Minute
	// repetitionWindow is the time after an avoidance within which a report counts as a repetition.
	repetitionWindow = 3 * time.Second
)

// suspectList remembers the workers that recent queries found failed or slow.
type suspectList struct {
	mu       sync.Mutex
	suspects map[snapshot.WorkerID]suspicion
}

type suspicion struct {
	duration time.Duration
	endTime  time.Time
}

func (l *suspectList) add(workers []snapshot.WorkerID, minDuration time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.suspects == nil {
		l.suspects = map[snapshot.WorkerID]suspicion{}
	}
	now := time.Now()
	for _, worker := range workers {
		previous, duration := l.suspects[worker], minDuration
		if now.Before(previous.endTime) {
			continue
		}
		if now.Before(previous.endTime.Add(repetitionWindow + previous.duration)) {
			duration = min(max(4*previous.duration, minDuration, firstAvoidance), maxAvoidance)
		}
		l.suspects[worker] = suspicion{duration, now.Add(duration)}
	}
}

// listAvoided returns the workers that are down, or were suspected at most margin ago, in ascending order.
func (l *suspectList) listAvoided(roster *snapshot.Roster, margin time.Duration) []snapshot.WorkerID {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	var avoided []snapshot.WorkerID
	for index, worker := range roster.Workers {
		if id := snapshot.WorkerID(index); worker.Down || now.Before(l.suspects[id].endTime.Add(margin)) {
			avoided = append(avoided, id)
		}
	}
	return avoided
}

// listSlow returns driver.Request.Slow. A shorter avoidance ends before the copies that would take over have filled their caches.
func (l *suspectList) listSlow() (slow []snapshot.WorkerID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for worker, suspect := range l.suspects {
		if suspect.duration > firstAvoidance && now.Before(suspect.endTime) {
			slow = append(slow, worker)
		}
	}
	slices.Sort(slow)
	return slow
}

// listAvoidedBy returns the driver.Request.Avoided of driver, in ascending order. A disconnected aggregator would wait
// for its leaves in every query, so a driver that is not disconnected avoids those workers too.
func (l *suspectList) listAvoidedBy(roster *snapshot.Roster, driver snapshot.WorkerID, disconnected []snapshot.WorkerID) []snapshot.WorkerID {
	avoided := l.listAvoided(roster, 0)
	if !slices.Contains(disconnected, driver) {
		avoided = append(avoided, disconnected...)
		slices.Sort(avoided)
	}
	return slices.Compact(avoided)
}

func listDownWorkers(roster *snapshot.Roster) (down []snapshot.WorkerID) {
	for index, worker := range roster.Workers {
		if worker.Down {
			down = append(down, snapshot.WorkerID(index))
		}
	}
	return down
}
