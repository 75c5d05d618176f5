package dispatch

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// Among 1,000 workers some are late in every query, and the other copy of their data is not cached. So a
// worker is avoided only after its second delay or failure, and then briefly. Each repetition soon after
// quadruples the time, so that a worker whose disk or link stays slow delays a few queries in all.
// One whose processor is slow is found sooner, by RunSpeedChecks.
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
	// At hundreds of queries a second, every worker is reported within those times. Avoiding them would overload the
	// others, whose caches are cold. So the reports count only while at least one in maxAnswersPerReport answers has one,
	// and recoveryAnswerCount answers with fewer clear a worker whose avoidance has ended. See journal/admission.md.
	maxAnswersPerReport, recoveryAnswerCount = 8, 128
	// slowLifetime is how long the result of a speed check avoids a worker, if the next checks are inconclusive.
	slowLifetime = 3 * speedCheckInterval
	// passLifetime is how long a worker that has passed a speed check gets no other.
	passLifetime = 5 * time.Second
	// A worker is also checked if it has the slowest leaf of two queries within slowestWindow, and those take minSlowestDuration.
	// No hedge overtakes a short task on a slow machine, although every round waits for it.
	// Every query has a slowest leaf, so that causes at most one check of a worker per slowestCheckInterval.
	minSlowestDuration, slowestWindow, slowestCheckInterval = 20 * time.Millisecond, 10 * time.Second, time.Minute
)

// suspectList remembers the workers that recent queries found failed or slow.
type suspectList struct {
	mu       sync.Mutex
	suspects map[snapshot.WorkerID]suspicion
	// checkTimes has the time at which each worker's next speed check is due, if any is.
	checkTimes map[snapshot.WorkerID]time.Time
	// overtakenCounts has the number of answers in a row, up to the latest, in which a duplicate has overtaken the worker.
	overtakenCounts map[snapshot.WorkerID]int
}

type suspicion struct {
	duration time.Duration
	endTime  time.Time
	// Of the answerCount answers since endTime, reportCount have reported the worker.
	answerCount, reportCount int
	// isSlow is the result of the last speed check, which ended at checkTime.
	isSlow    bool
	checkTime time.Time
	// slowestTime is when the worker last had the slowest leaf of a query.
	slowestTime time.Time
	// stallingTime is when the worker was last overtaken in minOvertakenCount answers in a row.
	stallingTime time.Time
}

// updateLocked runs change on the worker's suspicion.
func (l *suspectList) updateLocked(worker snapshot.WorkerID, change func(*suspicion)) {
	if l.suspects == nil {
		l.suspects, l.checkTimes = map[snapshot.WorkerID]suspicion{}, map[snapshot.WorkerID]time.Time{}
	}
	suspect := l.suspects[worker]
	change(&suspect)
	l.suspects[worker] = suspect
}

func (l *suspectList) add(workers []snapshot.WorkerID, minDuration time.Duration) {
	l.requestChecks(workers)
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for _, worker := range workers {
		l.updateLocked(worker, func(suspect *suspicion) {
			if now.Before(suspect.endTime) {
				return
			}
			if !now.Before(suspect.endTime.Add(repetitionWindow + suspect.duration)) {
				suspect.startAvoidance(now, minDuration)
			} else if suspect.reportCount++; minDuration > 0 || suspect.isReportedOften() {
				suspect.startAvoidance(now, min(max(4*suspect.duration, minDuration, firstAvoidance), maxAvoidance))
			}
		})
	}
}

func (s *suspicion) startAvoidance(now time.Time, duration time.Duration) {
	s.duration, s.endTime, s.answerCount, s.reportCount = duration, now.Add(duration), 0, 0
}

// isReportedOften includes the report that has set endTime.
func (s *suspicion) isReportedOften() bool {
	return s.answerCount <= maxAnswersPerReport*(s.reportCount+1)
}

// recordAnswer counts an answer, and adds the workers that it has reported.
func (l *suspectList) recordAnswer(reported []snapshot.WorkerID) {
	defer l.add(reported, 0)
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for worker, suspect := range l.suspects {
		if suspect.endTime.IsZero() || now.Before(suspect.endTime) {
			continue
		}
		// After an avoidance, the fast answers arrive before the first that the worker delays.
		if suspect.answerCount++; !suspect.isReportedOften() && (suspect.duration == 0 || suspect.answerCount >= recoveryAnswerCount) {
			suspect.startAvoidance(time.Time{}, 0)
		}
		l.suspects[worker] = suspect
	}
}

// recordSlowest notes the worker whose leaf took longest in a query.
func (l *suspectList) recordSlowest(worker snapshot.WorkerID, duration time.Duration) {
	if duration < minSlowestDuration {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.updateLocked(worker, func(suspect *suspicion) {
		if now.Sub(suspect.slowestTime) < slowestWindow && now.Sub(suspect.checkTime) >= slowestCheckInterval {
			l.checkTimes[worker] = now
		}
		suspect.slowestTime = now
	})
}

// requestChecks makes a speed check of workers due, as soon as their last one allows.
func (l *suspectList) requestChecks(workers []snapshot.WorkerID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, worker := range workers {
		l.updateLocked(worker, func(suspect *suspicion) { l.checkTimes[worker] = suspect.getNextCheckTime() })
	}
}

// takeDueChecks returns up to maxCount workers whose speed check is due, the slow ones first, and drops the requests for the others.
// Before backoffEnd it returns only slow ones.
func (l *suspectList) takeDueChecks(maxCount int, backoffEnd time.Time) []snapshot.WorkerID {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	var slow, others []snapshot.WorkerID
	for _, worker := range slices.Sorted(maps.Keys(l.checkTimes)) {
		if l.checkTimes[worker].After(now) {
			continue
		}
		if suspect := l.suspects[worker]; suspect.isKnownSlow(now) {
			slow, l.checkTimes[worker] = append(slow, worker), now.Add(speedCheckInterval)
		} else {
			others = append(others, worker)
			delete(l.checkTimes, worker)
		}
	}
	if now.Before(backoffEnd) {
		others = nil
	}
	return append(slow, others...)[:min(len(slow)+len(others), maxCount)]
}

func (s *suspicion) getNextCheckTime() time.Time {
	if s.isSlow {
		return s.checkTime.Add(speedCheckInterval)
	}
	return s.checkTime.Add(passLifetime)
}

func (s *suspicion) isKnownSlow(now time.Time) bool { return s.isSlow && now.Before(s.endTime) }

func (l *suspectList) isKnownSlow(worker snapshot.WorkerID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	suspect := l.suspects[worker]
	return suspect.isKnownSlow(time.Now())
}

// recordSpeed avoids a slow worker, and ends the avoidance of one that has recovered. Any other keeps
// what the queries have reported, because the check does not use the disk.
func (l *suspectList) recordSpeed(worker snapshot.WorkerID, isSlow bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.updateLocked(worker, func(suspect *suspicion) {
		if isSlow {
			suspect.startAvoidance(now, slowLifetime)
			l.checkTimes[worker] = now.Add(speedCheckInterval)
		} else {
			delete(l.checkTimes, worker) // This check also answers the reports that arrived while it ran.
			if suspect.isKnownSlow(now) {
				suspect.startAvoidance(now, 0)
			}
		}
		suspect.isSlow, suspect.checkTime = isSlow, now
	})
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
