package dispatch

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

const (
	// MaxQueriesPerUser bounds one user's running and waiting queries on a coordinator; more are errcode.Overloaded.
	MaxQueriesPerUser = 264
	// MaxQueries bounds those of all users.
	MaxQueries = 3 * MaxQueriesPerUser
	// An interactive query counts as heavy after heavyAge, and so do the others of its shape while it runs.
	// Nothing is remembered for longer, or one slow moment would put a cheap shape behind all heavy queries.
	heavyAge = 500 * time.Millisecond
	// maxRunningQueries bounds the interactive and heavy queries together, since those that turn out heavy cannot be sent back.
	maxRunningQueries = 32
)

// slotCounts bounds the running queries of each class. Every query uses every worker, so a few saturate
// the cluster, and more only compete for its caches and memory. See journal/admission.md.
var slotCounts = [costClassCount]int{trivialCost: 16, interactiveCost: 3, heavyCost: 8}

// getUserShare returns how many of slotCount slots one user may hold. A slot cannot be taken back, so a quarter
// stays free for other users. The few interactive slots need no such reserve, since each is vacated within heavyAge.
func getUserShare(slotCount int) int { return slotCount - slotCount/4 }

// admission decides when the queries of one coordinator start. It guarantees:
//
//  1. A query waits only for queries of its own costClass, unless maxRunningQueries are running.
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
}

// userLoad counts the queries of one user, or of all.
type userLoad struct {
	// ticketCount includes the queries that wait.
	ticketCount   int
	runningCounts [costClassCount]int
	// lastStart is admission.startCount at the latest start.
	lastStart uint64
}

func newAdmission() *admission {
	return &admission{users: map[string]*userLoad{}, heavyCounts: map[uint64]int{}}
}

// admissionTicket is one query's claim to run, from enqueue until close.
type admissionTicket struct {
	admission *admission
	userName  string
	user      *userLoad
	cost      queryCost
	// waitTime sums the time spent in waitForStart.
	waitTime time.Duration

	// The admission's mutex guards these. class is the slot that the query holds while isRunning.
	isRunning bool
	class     costClass
	started   chan struct{}
	ageTimer  *time.Timer
}

// enqueue returns the ticket of a query, or refuses it.
func (a *admission) enqueue(userName string, cost queryCost) (*admissionTicket, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	user := a.users[userName]
	switch {
	case a.total.ticketCount >= MaxQueries:
		return nil, errcode.New(errcode.Overloaded, "%d queries are running or waiting on this coordinator", MaxQueries)
	case user == nil:
		user = new(userLoad)
		a.users[userName] = user
	case user.ticketCount >= MaxQueriesPerUser:
		return nil, errcode.New(errcode.Overloaded, "%d queries of this user are running or waiting on this coordinator", MaxQueriesPerUser)
	}
	a.total.ticketCount++
	user.ticketCount++
	return &admissionTicket{admission: a, userName: userName, user: user, cost: cost}, nil
}

func (a *admission) countQueries() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.total.ticketCount
}

func (a *admission) classifyLocked(cost queryCost) costClass {
	if cost.class == interactiveCost && a.heavyCounts[cost.shape] > 0 {
		return heavyCost
	}
	return cost.class
}

func (l *userLoad) countNontrivial() int {
	return l.runningCounts[interactiveCost] + l.runningCounts[heavyCost]
}

func (a *admission) hasFreeSlotLocked(user *userLoad, class costClass) bool {
	slotCount := slotCounts[class]
	if class == heavyCost && user.runningCounts[class] == 0 {
		slotCount *= 2 // Queries that turned out heavy may have taken the reserve of this user.
	}
	return a.total.runningCounts[class] < slotCount && user.runningCounts[class] < getUserShare(slotCounts[class]) &&
		(class == trivialCost || a.total.countNontrivial() < maxRunningQueries && user.countNontrivial() < getUserShare(maxRunningQueries))
}

// findNextLocked returns the index of the waiting query that may start next, or -1.
func (a *admission) findNextLocked() int {
	bestIndex, bestCount := -1, 0
	for index, candidate := range a.waiting {
		class := a.classifyLocked(candidate.cost)
		if !a.hasFreeSlotLocked(candidate.user, class) {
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
		t.user.lastStart, t.isRunning, t.class = a.startCount, true, a.classifyLocked(t.cost)
		t.addRunningLocked(1)
		t.ageTimer = time.AfterFunc(heavyAge, t.reclassifyAsHeavy)
		close(t.started)
	}
}

func (t *admissionTicket) addRunningLocked(count int) {
	t.admission.total.runningCounts[t.class] += count
	t.user.runningCounts[t.class] += count
	if heavyCounts := t.admission.heavyCounts; t.class == heavyCost {
		if heavyCounts[t.cost.shape] += count; heavyCounts[t.cost.shape] == 0 {
			delete(heavyCounts, t.cost.shape)
		}
	}
}

func (t *admissionTicket) reclassifyAsHeavy() {
	a := t.admission
	a.mu.Lock()
	defer a.mu.Unlock()
	if t.isRunning && t.class == interactiveCost {
		t.addRunningLocked(-1)
		t.class = heavyCost
		t.addRunningLocked(1)
		a.startQueriesLocked()
	}
}

// waitForStart returns when the query may run, which it does until finish. Its error says what the query has waited for.
func (t *admissionTicket) waitForStart(ctx context.Context) error {
	a, arrivalTime := t.admission, time.Now()
	func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		t.started, a.waiting = make(chan struct{}), append(a.waiting, t)
		a.startQueriesLocked()
	}()
	select {
	case <-t.started:
	case <-ctx.Done():
	}
	t.waitTime += time.Since(arrivalTime)
	a.mu.Lock()
	defer a.mu.Unlock()
	if t.isRunning {
		return nil
	}
	a.waiting = slices.DeleteFunc(a.waiting, func(other *admissionTicket) bool { return other == t })
	class := a.classifyLocked(t.cost)
	return fmt.Errorf("it was still in the coordinator's queue for %s queries, of which %d were running, %d of them this user's: %w",
		class, a.total.runningCounts[class], t.user.runningCounts[class], ctx.Err())
}

// finish frees the slot of a running query.
func (t *admissionTicket) finish() {
	a := t.admission
	a.mu.Lock()
	defer a.mu.Unlock()
	t.ageTimer.Stop()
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
