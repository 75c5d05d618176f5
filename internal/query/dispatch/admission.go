package dispatch

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

// An interactive query counts as heavy after heavyAge, and so do the others of its shape while it runs.
// Nothing is remembered for longer, or one slow moment would put a cheap shape behind all heavy queries.
const heavyAge = 500 * time.Millisecond

// admission decides when the queries of one coordinator start. It guarantees:
//
//  1. A query waits only for queries of its own costClass.
//     An interactive query does not wait for those of another user who is dominant.
//  2. A free slot goes to the user with the fewest running queries of the class, and among those
//     to the one who has waited longest for a start. One user's queries start in order of arrival.
type admission struct {
	mu      sync.Mutex
	total   userLoad
	users   map[string]*userLoad
	waiting []*admissionTicket
	// heavyCounts counts the running heavy queries of each shape that has any.
	heavyCounts map[uint64]int
	startCount  uint64
	// minInteractiveSlots <= interactiveSlots <= maxInteractiveSlots.
	interactiveSlots int
}

// userLoad counts the queries of one user, or of all.
type userLoad struct {
	ticketCount   int
	runningCounts [costClassCount]int
	// heavySlotCount counts the running heavy queries that have waited for a heavy slot, unlike those that have turned out heavy.
	heavySlotCount int
	// lastStart is admission.startCount at the latest start.
	lastStart  uint64
	queueLimit queueLimit
}

func newAdmission() *admission {
	return &admission{users: map[string]*userLoad{}, heavyCounts: map[uint64]int{}, interactiveSlots: minInteractiveSlots}
}

// admissionTicket is one query's claim to run, from enqueue until close.
type admissionTicket struct {
	admission *admission
	userName  string
	user      *userLoad
	// waitTime sums the time spent in waitForStart.
	waitTime time.Duration

	// The admission's mutex guards these. class is the slot that the query holds while isRunning.
	cost         queryCost
	isRunning    bool
	hasHeavySlot bool
	wasEvicted   bool
	cancelTry    context.CancelCauseFunc
	arrivalTime  time.Time
	class        costClass
	started      chan struct{}
	ageTimer     *time.Timer
}

// enqueue returns the ticket of a query, or refuses it.
func (a *admission) enqueue(userName string, cost queryCost) (*admissionTicket, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	user := a.users[userName]
	if err := a.checkCapacityLocked(user, a.classifyLocked(cost) == heavyCost); err != nil {
		return nil, err
	} else if user == nil {
		user = new(userLoad)
		a.users[userName] = user
	}
	a.total.ticketCount++
	user.ticketCount++
	return &admissionTicket{admission: a, userName: userName, user: user, cost: cost, cancelTry: func(error) {}}, nil
}

func (a *admission) countQueries() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.total.ticketCount
}

// countRunning omits the trivial queries, which delay no other.
func (a *admission) countRunning() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.total.runningCounts[interactiveCost] + a.total.runningCounts[heavyCost]
}

func (a *admission) classifyLocked(cost queryCost) costClass {
	if cost.class == interactiveCost && a.heavyCounts[cost.shape] > 0 {
		return heavyCost
	}
	return cost.class
}

// hasFreeSlotLocked takes the result of findDominantLocked.
func (a *admission) hasFreeSlotLocked(t *admissionTicket, dominant *userLoad, class costClass) bool {
	user := t.user
	if t.wasEvicted { // Otherwise later queries that turn out heavy could starve it.
		return a.hasHeavyRoomLocked(user)
	}
	if class == heavyCost && user.heavySlotCount == 0 { // Queries that turn out heavy can keep the class full for good.
		return a.total.heavySlotCount < 2*heavySlots
	}
	slotCount, userSlotCount := a.getSlotCountsLocked(class)
	runningCount := a.total.runningCounts[class]
	// The workers serve the dominant user last, so the others would lose their priority by waiting for its slots. Each side has its own.
	if class == interactiveCost && user == dominant {
		runningCount = user.runningCounts[class]
	} else if class == interactiveCost && dominant != nil {
		runningCount -= dominant.runningCounts[class]
	}
	return runningCount < slotCount && user.runningCounts[class] < userSlotCount
}

// findNextLocked returns the index of the waiting query that may start next, or -1.
func (a *admission) findNextLocked() int {
	bestIndex, bestCount, dominant := -1, 0, a.findDominantLocked()
	for index, candidate := range a.waiting {
		class := a.classifyLocked(candidate.cost)
		if !a.hasFreeSlotLocked(candidate, dominant, class) {
			continue
		}
		runningCount := candidate.user.runningCounts[class]
		if bestIndex < 0 || runningCount < bestCount || runningCount == bestCount && candidate.user.lastStart < a.waiting[bestIndex].user.lastStart {
			bestIndex, bestCount = index, runningCount
		}
	}
	return bestIndex
}

func (a *admission) startQueriesLocked() {
	for index := a.findNextLocked(); index >= 0; index = a.findNextLocked() {
		t := a.waiting[index]
		a.waiting = slices.Delete(a.waiting, index, index+1)
		a.startCount++
		t.user.queueLimit.recordStart(time.Since(t.arrivalTime))
		t.user.lastStart, t.isRunning, t.class = a.startCount, true, a.classifyLocked(t.cost)
		t.hasHeavySlot = t.class == heavyCost && !t.wasEvicted
		t.addRunningLocked(1)
		t.ageTimer = time.AfterFunc(heavyAge, t.reclassifyAsHeavy)
		close(t.started)
	}
}

func (t *admissionTicket) addRunningLocked(count int) {
	t.admission.total.runningCounts[t.class] += count
	t.user.runningCounts[t.class] += count
	if t.hasHeavySlot {
		t.admission.total.heavySlotCount += count
		t.user.heavySlotCount += count
	}
	if heavyCounts := t.admission.heavyCounts; t.class == heavyCost {
		if heavyCounts[t.cost.shape] += count; heavyCounts[t.cost.shape] == 0 {
			delete(heavyCounts, t.cost.shape)
		}
	}
}

// waitForStart returns when the query may run, which it does until finish. Its error says what the query has waited for.
func (t *admissionTicket) waitForStart(ctx context.Context) error {
	a, arrivalTime := t.admission, time.Now()
	func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		t.started, t.arrivalTime, a.waiting = make(chan struct{}), arrivalTime, append(a.waiting, t)
		a.startQueriesLocked()
	}()
	select {
	case <-t.started:
	case <-ctx.Done():
	}
	t.waitTime += time.Since(arrivalTime)
	a.mu.Lock()
	defer a.mu.Unlock()
	if !slices.Contains(a.waiting, t) {
		return nil
	}
	a.waiting = slices.DeleteFunc(a.waiting, func(other *admissionTicket) bool { return other == t })
	class := a.classifyLocked(t.cost)
	return fmt.Errorf("it was still in the coordinator's queue for %s queries, of which %d were running, %d of them this user's: %w",
		class, a.total.runningCounts[class], t.user.runningCounts[class], ctx.Err())
}

// finish frees the slot of a query that has started, unless an eviction has done so.
func (t *admissionTicket) finish(load clusterLoad) {
	a := t.admission
	a.mu.Lock()
	defer a.mu.Unlock()
	t.ageTimer.Stop()
	t.cancelTry(nil)
	if !t.isRunning {
		return
	}
	if t.class == interactiveCost {
		a.adjustSlotsLocked(load)
	}
	t.addRunningLocked(-1)
	t.isRunning = false
	a.startQueriesLocked()
}

// close ends a query that is neither waiting nor running.
func (t *admissionTicket) close() {
	a := t.admission
	a.mu.Lock()
	defer a.mu.Unlock()
	a.total.ticketCount--
	if t.user.ticketCount--; t.user.ticketCount == 0 {
		delete(a.users, t.userName)
	}
}
