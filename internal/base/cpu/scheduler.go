// Package cpu shares a node's cores among queries and background work.
//
// The Go scheduler is fair to goroutines, so a query that needs 1 ms waits for every goroutine of every heavy query.
// Here a Job must hold a core to compute, and a free core goes to the job that has attained the least service so far.
// That favors cheap queries without knowing any cost in advance. Long queries keep a share of the cores, however many cheap ones arrive.
//
// Scheduling is cooperative: work runs inside Job.Run, and calls ForEach or Yield after each morsel of about 0.1 to 1 ms.
// All functions accept a context without a job, and then schedule nothing.
package cpu

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/stopwatch"
)

const (
	// timeSlice is the service after which a job drops to the second level. Each further level is twice as long.
	timeSlice    = 2 * time.Millisecond
	heavyService = 100 * timeSlice
	// A job that has kept its core at a yield ignores those of the next decisionInterval. A scan of small segments
	// yields every few microseconds, and each decision compares all waiting jobs.
	decisionInterval = timeSlice / 16
	// While queries want every core, all background jobs together get 1/backgroundDivisor of the cores, or of two if there is only one.
	backgroundDivisor = 8
	// maxBackgroundDebt keeps the use of idle cores from being paid for long afterwards.
	maxBackgroundDebt = 10 * timeSlice
	// Background jobs of one kind from this level on count as equally long, so the oldest finishes first, and a stream of short ones cannot starve it.
	longBackgroundLevel = 4
	// backgroundLevel is below the level of any query.
	backgroundLevel = 64
	// speculativeLevel is between the two.
	speculativeLevel = backgroundLevel - 1
)

// Scheduler grants cores to jobs. It is safe for concurrent use. A nil *Scheduler schedules nothing.
type Scheduler struct {
	// OnHeavyJob, if set before use, is called whenever a job that has had heavyService starts more work.
	OnHeavyJob func()

	coreCount int
	startTime time.Time
	// isContended is len(waiting) > 0, which lets Yield return without the mutex.
	isContended atomic.Bool

	// mu also guards the fields of the jobs.
	mu sync.Mutex
	// heldCount exceeds coreCount after an overrun, until the holders yield.
	heldCount int
	// holders and waiting list the jobs that hold a core, and those that wait for one.
	holders, waiting []*Job
	lastSequence     uint64
	// backgroundDebt is the service that background jobs have had beyond their share, up to backgroundChargedAt.
	backgroundDebt      time.Duration
	backgroundChargedAt time.Time
	kindServices        kindServices
	// These deficits and those of the jobs are up to deficitsChargedAt.
	dominantDeficit   deficit
	classDeficits     [classCount]deficit
	deficitsChargedAt time.Time
	hasDominantJob    bool
	// overrunTimer is nil unless it is pending.
	overrunTimer *time.Timer
}

// NewScheduler returns a Scheduler of coreCount cores.
func NewScheduler(coreCount int) *Scheduler {
	return &Scheduler{coreCount: coreCount, startTime: time.Now()}
}

// HasHeavyJob reports whether a job that is not in the background, and has had heavyService, holds a core or waits for one.
func (s *Scheduler) HasHeavyJob() bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	isHeavy := func(j *Job) bool {
		j.chargeLocked(now)
		return j.isOrdinary() && j.service >= heavyService
	}
	return slices.ContainsFunc(s.holders, isHeavy) || slices.ContainsFunc(s.waiting, isHeavy)
}

// Job is the work of one query on this node, over all its rounds, or one background activity.
// It needs no closing. A nil *Job runs at once.
type Job struct {
	// Stopwatch, if set before use, measures for how long the job holds cores and waits for them.
	Stopwatch *stopwatch.Stopwatch
	// IsDominant, if set before use, states that the job's client has most of the queries. It must not delay those of other clients.
	IsDominant bool

	scheduler    *Scheduler
	sequence     uint64
	isBackground bool
	kind         BackgroundKind
	// isSpeculative excludes isBackground. It is read without the mutex.
	isSpeculative atomic.Bool
	// decisionEnd is the time since Scheduler.startTime until which the job keeps its cores. It is read without the mutex.
	decisionEnd atomic.Int64
	// threadYieldTime is the time since Scheduler.startTime from which maybeYieldThread yields again.
	threadYieldTime atomic.Int64

	heldCount int
	// service is the time for which the job has held cores, up to chargedAt.
	service   time.Duration
	chargedAt time.Time
	// takenService is the part of service that TakeServiceTime has returned.
	takenService time.Duration
	deficit      deficit
	// lastYield is when the job last took a core or offered one, and waitStart when it began to wait for the next.
	lastYield, waitStart time.Time
	// grants has one channel per waiting goroutine, which is closed to give it a core.
	grants []chan struct{}
}

// NewJob returns the job of a query, or of other work that a client waits for.
func (s *Scheduler) NewJob() *Job { return s.newJob(false, Maintenance) }

// NewBackgroundJob returns a job that gets the idle cores. If none is idle, it shares a small part of them with all other such jobs.
func (s *Scheduler) NewBackgroundJob() *Job { return s.NewBackgroundJobOfKind(Maintenance) }

// NewBackgroundJobOfKind is NewBackgroundJob for any kind.
func (s *Scheduler) NewBackgroundJobOfKind(kind BackgroundKind) *Job { return s.newJob(true, kind) }

// NewSpeculativeJob returns a job whose result another node is computing too. It has no share of the cores:
// it runs after every query, and before the background jobs that have had their share.
func (s *Scheduler) NewSpeculativeJob() *Job {
	job := s.NewJob()
	if job != nil {
		job.isSpeculative.Store(true)
	}
	return job
}

func (j *Job) isOrdinary() bool { return !j.isBackground && !j.isSpeculative.Load() }

func (s *Scheduler) newJob(isBackground bool, kind BackgroundKind) *Job {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastSequence++
	return &Job{scheduler: s, sequence: s.lastSequence, isBackground: isBackground, kind: kind}
}

// Promote makes a background or speculative job an ordinary one, because a client has begun to wait for it.
func (j *Job) Promote() {
	if j != nil {
		j.scheduler.mu.Lock()
		defer j.scheduler.mu.Unlock()
		j.scheduler.chargeBackgroundLocked(time.Now())
		j.isBackground = false
		j.isSpeculative.Store(false)
	}
}

// TakeServiceTime returns the service that the job has had since the last call, per core of the node.
func (j *Job) TakeServiceTime() time.Duration {
	if j == nil {
		return 0
	}
	j.scheduler.mu.Lock()
	defer j.scheduler.mu.Unlock()
	added := j.service - j.takenService
	j.takenService = j.service
	return added / time.Duration(j.scheduler.coreCount)
}

// chargeLocked brings the job's service up to now, and returns its level. A lower level runs first.
func (j *Job) chargeLocked(now time.Time) int {
	if j.heldCount > 0 {
		j.service += time.Duration(j.heldCount) * now.Sub(j.chargedAt)
	}
	j.chargedAt = now
	if j.isSpeculative.Load() {
		return speculativeLevel
	}
	if !j.isBackground {
		return j.getServiceLevel()
	}
	if j.scheduler.chargeBackgroundLocked(now); j.scheduler.backgroundDebt < timeSlice {
		return 1
	}
	return backgroundLevel
}

func (j *Job) getServiceLevel() int { return bits.Len64(uint64(j.service / timeSlice)) }

// chargeBackgroundLocked brings the debt up to now. It is common to all background jobs, because a
// backfill runs dozens of them, and with a share each they would leave nothing to a query.
func (s *Scheduler) chargeBackgroundLocked(now time.Time) {
	// No debt outlasts a minute, and the limit prevents an overflow at the first call.
	elapsed, heldCount := min(now.Sub(s.backgroundChargedAt), time.Minute), 0
	for _, holder := range s.holders {
		if holder.isBackground {
			heldCount += holder.heldCount
			s.kindServices.addService(holder.kind, elapsed*time.Duration(holder.heldCount))
		}
	}
	s.kindServices.limitLags(s.coreCount)
	change := elapsed*time.Duration(heldCount) - elapsed*time.Duration(max(2, s.coreCount))/backgroundDivisor
	s.backgroundDebt, s.backgroundChargedAt = min(max(0, s.backgroundDebt+change), maxBackgroundDebt), now
}

// precedesLocked orders jobs by priority. Among equals the older job runs first,
// so that equal queries finish one after another instead of all at the end.
func (j *Job) precedesLocked(other *Job, now time.Time) bool {
	priority, otherPriority := j.getPriorityLocked(now), other.getPriorityLocked(now)
	if j.isBackground && other.isBackground {
		if j.kind != other.kind {
			return j.scheduler.kindServices.precedes(j.kind, other.kind)
		}
		priority, otherPriority = min(j.getServiceLevel(), longBackgroundLevel), min(other.getServiceLevel(), longBackgroundLevel)
	}
	return priority < otherPriority || priority == otherPriority && j.sequence < other.sequence
}

// addCoresLocked changes the number of cores that j holds.
func (s *Scheduler) addCoresLocked(j *Job, coreCount int, now time.Time) {
	s.chargeDeficitsLocked(now)
	j.chargeLocked(now)
	s.chargeBackgroundLocked(now)
	if j.heldCount == 0 {
		s.holders = append(s.holders, j)
	}
	j.Stopwatch.Add(stopwatch.Computing, coreCount)
	j.heldCount, s.heldCount, j.lastYield = j.heldCount+coreCount, s.heldCount+coreCount, now
	if j.heldCount == 0 {
		s.holders = slices.DeleteFunc(s.holders, func(other *Job) bool { return other == j })
	}
}

// findNextLocked returns the waiting job that runs next. There must be one.
func (s *Scheduler) findNextLocked(now time.Time) *Job {
	s.chargeDeficitsLocked(now)
	next := s.waiting[0]
	for _, candidate := range s.waiting[1:] {
		if candidate.precedesLocked(next, now) {
			next = candidate
		}
	}
	return next
}

// enqueueLocked adds a waiting goroutine at index among those of j.
func (s *Scheduler) enqueueLocked(j *Job, index int) chan struct{} {
	grant, now := make(chan struct{}), time.Now()
	s.chargeDeficitsLocked(now)
	j.Stopwatch.Add(stopwatch.Queuing, 1)
	if j.grants = slices.Insert(j.grants, index, grant); len(j.grants) == 1 {
		s.waiting, j.waitStart = append(s.waiting, j), now
		s.isContended.Store(true)
	}
	if s.overrunTimer == nil {
		s.overrunTimer = time.AfterFunc(timeSlice, s.checkForOverrun)
	}
	return grant
}

// dequeueLocked reports whether grant was still waiting.
func (s *Scheduler) dequeueLocked(j *Job, grant chan struct{}) bool {
	index := slices.Index(j.grants, grant)
	if index < 0 {
		return false
	}
	j.Stopwatch.Add(stopwatch.Queuing, -1)
	if j.grants = slices.Delete(j.grants, index, index+1); len(j.grants) == 0 {
		s.waiting = slices.DeleteFunc(s.waiting, func(other *Job) bool { return other == j })
		s.isContended.Store(len(s.waiting) > 0)
	}
	return true
}

// grantCoresLocked gives cores to waiting jobs until maxHeldCount are held.
func (s *Scheduler) grantCoresLocked(maxHeldCount int, now time.Time) {
	for s.heldCount < maxHeldCount && len(s.waiting) > 0 {
		next := s.findNextLocked(now)
		grant := next.grants[0]
		s.dequeueLocked(next, grant)
		s.addCoresLocked(next, 1, now)
		next.waitStart = now
		close(grant)
	}
}

// acquire waits for a core, and returns false without one if done is closed first.
func (j *Job) acquire(done <-chan struct{}) bool {
	s := j.scheduler
	grant := panics.CallLocked(&s.mu, func() chan struct{} {
		if s.heldCount < s.coreCount {
			s.addCoresLocked(j, 1, time.Now())
			return nil
		}
		return s.enqueueLocked(j, len(j.grants))
	})
	return grant == nil || j.waitForGrant(grant, done)
}

func (j *Job) waitForGrant(grant chan struct{}, done <-chan struct{}) bool {
	select {
	case <-grant:
		return true
	case <-done:
		j.scheduler.mu.Lock()
		defer j.scheduler.mu.Unlock()
		return !j.scheduler.dequeueLocked(j, grant)
	}
}

func (j *Job) reportIfHeavy() {
	s := j.scheduler
	if s.OnHeavyJob == nil {
		return
	}
	s.mu.Lock()
	isHeavy := j.service >= heavyService
	s.mu.Unlock()
	if isHeavy {
		s.OnHeavyJob()
	}
}

// takeCore exceeds the core count if necessary. Canceled work uses it to unwind without waiting.
func (j *Job) takeCore() {
	j.scheduler.mu.Lock()
	defer j.scheduler.mu.Unlock()
	j.scheduler.addCoresLocked(j, 1, time.Now())
}

func (j *Job) release() {
	s, now := j.scheduler, time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.addCoresLocked(j, -1, now)
	s.grantCoresLocked(s.coreCount, now)
}

// yield passes one core of j to a job that precedes it, and waits for another.
func (j *Job) yield(done <-chan struct{}) {
	if time.Since(j.scheduler.startTime) < time.Duration(j.decisionEnd.Load()) {
		return
	}
	if grant := j.maybeGiveUpCore(); grant != nil && !j.waitForGrant(grant, done) {
		j.takeCore()
	}
}

// maybeYieldThread keeps a speculative job from delaying the threads that read the network, which the
// scheduler does not know. The kernel would let them wait for the end of its own time slice.
func (j *Job) maybeYieldThread() {
	if age := time.Since(j.scheduler.startTime); age >= time.Duration(j.threadYieldTime.Load()) {
		j.threadYieldTime.Store(int64(age + decisionInterval))
		yieldThread()
	}
}

// maybeGiveUpCore returns the grant that the job must wait for, or nil if it keeps its core.
func (j *Job) maybeGiveUpCore() chan struct{} {
	s := j.scheduler
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	j.lastYield = now
	isPreceded := len(s.waiting) > 0 && s.findNextLocked(now).precedesLocked(j, now)
	if j.heldCount <= 0 || !isPreceded && !s.isOversubscribedLocked(j, now) {
		j.decisionEnd.Store(int64(now.Sub(s.startTime) + decisionInterval))
		return nil
	}
	s.addCoresLocked(j, -1, now)
	grant := s.enqueueLocked(j, 0) // It resumes first, because it may hold a mutex that the job's other goroutines need.
	s.grantCoresLocked(s.coreCount, now)
	return grant
}
