package dispatch

import (
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// A client that waits for its answers never has more queries than connections, and is best served by a long queue. One that has
// filled its queue sends faster than the cluster answers, and a long queue would only delay every answer that it gets.
const (
	// MaxQueriesPerUser bounds one user's running and waiting queries on a coordinator; more are errcode.Overloaded.
	MaxQueriesPerUser = 264
	// MaxQueries bounds those of all users.
	MaxQueries = 3 * MaxQueriesPerUser
	// For overloadDuration after a refusal, a user's queue is only as long as its queries leave within maxOverloadedWait.
	overloadDuration  = time.Second
	maxOverloadedWait = 50 * time.Millisecond
	// minQueueLength holds the queries of one dashboard.
	minQueueLength = 8
)

// queueLimit bounds the waiting queries of one user.
type queueLimit struct {
	// length applies until overloadEnd.
	length      int
	overloadEnd time.Time
}

// recordStart adjusts the limit to a query that has waited for waitTime.
func (l *queueLimit) recordStart(waitTime time.Duration) {
	if waitTime > maxOverloadedWait {
		l.length = max(l.length-1, minQueueLength)
	} else {
		l.length = min(l.length+1, MaxQueriesPerUser)
	}
}

// CheckCapacity returns errcode.Overloaded if even a cheap query of user would be refused now, which spares the caller its snapshot and its plan.
func (d *Dispatcher) CheckCapacity(user string) error {
	d.admission.mu.Lock()
	defer d.admission.mu.Unlock()
	return d.admission.checkCapacityLocked(d.admission.users[user], false)
}

// isDominant reports whether userName has over two thirds of the queries, and more than the fewest slots. The workers then serve other
// users first. With a bare majority, one of two equal users would get less than its half.
func (a *admission) isDominant(userName string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.isDominantLocked(a.users[userName])
}

// isDominantLocked accepts a nil user.
func (a *admission) isDominantLocked(user *userLoad) bool {
	return user != nil && IsDominantShare(user.ticketCount, a.total.ticketCount)
}

// IsDominantShare reports whether a user with userCount of totalCount queries is dominant.
func IsDominantShare(userCount, totalCount int) bool {
	return userCount > minInteractiveSlots && 3*userCount > 2*totalCount
}

// findDominantLocked returns nil if no user is dominant.
func (a *admission) findDominantLocked() *userLoad {
	for _, user := range a.users {
		if a.isDominantLocked(user) {
			return user
		}
	}
	return nil
}

// countWaitingLocked counts either the heavy queries of user in the queue, or the others, which do not wait for those.
func (a *admission) countWaitingLocked(user *userLoad, isHeavy bool) (count int) {
	for _, ticket := range a.waiting {
		if ticket.user == user && (a.classifyLocked(ticket.cost) == heavyCost) == isHeavy {
			count++
		}
	}
	return count
}

// checkCapacityLocked accepts a nil user, who has no query.
func (a *admission) checkCapacityLocked(user *userLoad, isHeavy bool) (err error) {
	now := time.Now()
	isOverloaded := user != nil && now.Before(user.queueLimit.overloadEnd)
	switch {
	case a.total.ticketCount >= MaxQueries:
		err = errcode.New(errcode.Overloaded, "%d queries are running or waiting on this coordinator", MaxQueries)
	case user != nil && user.ticketCount >= MaxQueriesPerUser:
		err = errcode.New(errcode.Overloaded, "%d queries of this user are running or waiting on this coordinator", MaxQueriesPerUser)
	case isOverloaded:
		if count := a.countWaitingLocked(user, isHeavy); count >= user.queueLimit.length {
			err = errcode.New(errcode.Overloaded, "this user's queries arrive faster than the cluster answers them, and %d are waiting on this coordinator", count)
		}
	}
	if err != nil && user != nil {
		if user.queueLimit.overloadEnd = now.Add(overloadDuration); !isOverloaded {
			user.queueLimit.length = minQueueLength
		}
	}
	return err
}
