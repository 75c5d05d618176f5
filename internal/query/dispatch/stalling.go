package dispatch

import (
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// A worker is stalling if duplicates have overtaken it in minOvertakenCount answers in a row. It then takes about twice as long as
// another copy for the same task. Its tasks stay with it, since their duplicates cover them, unless a speed check finds it slow.
// But it drives no query for driverExclusion, because nothing covers a driver.
const minOvertakenCount = 3

// recordOvertaken takes the collective.Stats.OvertakenWorkers of an answer.
func (l *suspectList) recordOvertaken(workers []snapshot.WorkerID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	previousCounts := l.overtakenCounts
	l.overtakenCounts = make(map[snapshot.WorkerID]int, len(workers))
	for _, worker := range workers {
		l.overtakenCounts[worker] = previousCounts[worker] + 1
		if l.overtakenCounts[worker] >= minOvertakenCount {
			l.updateLocked(worker, func(suspect *suspicion) {
				suspect.stallingTime = time.Now()
				l.checkTimes[worker] = suspect.getNextCheckTime()
			})
		}
	}
}

// listStalling returns the workers that were stalling at most driverExclusion ago, in ascending order.
func (l *suspectList) listStalling() (stalling []snapshot.WorkerID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	minTime := time.Now().Add(-driverExclusion)
	for worker, suspect := range l.suspects {
		if suspect.stallingTime.After(minTime) {
			stalling = append(stalling, worker)
		}
	}
	slices.Sort(stalling)
	return stalling
}
