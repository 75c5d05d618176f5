package dispatch

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
)

// admissionRun submits queries in a fixed order, and records when they start.
type admissionRun struct {
	t         *testing.T
	admission *admission
	startTime time.Time
	queries   sync.WaitGroup
	// measureLoad is called at the end of each query.
	measureLoad func() clusterLoad
}

func runAdmission(t *testing.T, test func(*testing.T, *admissionRun)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		run := &admissionRun{t: t, admission: newAdmission(), startTime: time.Now(), measureLoad: func() clusterLoad { return highLoad }}
		defer run.queries.Wait()
		test(t, run)
	})
}

// submitQueries returns the start times in milliseconds, which are valid after queries.Wait.
func (r *admissionRun) submitQueries(count int, user string, cost queryCost, duration time.Duration) []int64 {
	startMS := make([]int64, count)
	for index := range startMS {
		ticket, err := r.admission.enqueue(user, cost)
		require.NoError(r.t, err)
		r.queries.Go(func() {
			defer ticket.close()
			if assert.NoError(r.t, ticket.waitForStart(r.t.Context())) {
				startMS[index] = time.Since(r.startTime).Milliseconds()
				time.Sleep(duration)
				ticket.finish(r.measureLoad())
			}
		})
		synctest.Wait()
	}
	return startMS
}

var (
	trivialQuery, interactiveQuery = queryCost{trivialCost, 1}, queryCost{interactiveCost, 2}
	heavyQuery, undeclaredQuery    = queryCost{heavyCost, 3}, queryCost{interactiveCost, 4}
)

func TestInteractiveQueriesRunThreeAtATimeOnBusyWorkers(t *testing.T) {
	runAdmission(t, func(t *testing.T, r *admissionRun) {
		startMS := r.submitQueries(7, "a", interactiveQuery, 100*time.Millisecond)
		r.queries.Wait()
		require.Equal(t, []int64{0, 0, 0, 100, 100, 100, 200}, startMS)
		require.Empty(t, r.admission.users)
	})
}

func TestCheapQueriesPassAnyNumberOfHeavyOnes(t *testing.T) {
	for _, heavy := range []queryCost{heavyQuery, undeclaredQuery} {
		runAdmission(t, func(t *testing.T, r *admissionRun) {
			r.submitQueries(200, "a", heavy, time.Minute)
			trivialMS := r.submitQueries(1, "a", trivialQuery, time.Millisecond)
			time.Sleep(time.Second)
			interactiveMS := r.submitQueries(1, "a", interactiveQuery, time.Millisecond)
			r.queries.Wait()
			require.Equal(t, []int64{0, 1000}, slices.Concat(trivialMS, interactiveMS))
		})
	}
}

func TestOneUserCannotTakeEverySlot(t *testing.T) {
	for _, cost := range []queryCost{trivialQuery, heavyQuery, undeclaredQuery} {
		runAdmission(t, func(t *testing.T, r *admissionRun) {
			r.submitQueries(200, "a", cost, time.Minute)
			time.Sleep(time.Second)
			startMS := r.submitQueries(1, "b", cost, time.Minute)
			r.queries.Wait()
			require.Equal(t, []int64{1000}, startMS)
		})
	}
}

func TestUsersTakeTurnsInTheQueue(t *testing.T) {
	runAdmission(t, func(t *testing.T, r *admissionRun) {
		r.submitQueries(200, "a", interactiveQuery, 100*time.Millisecond)
		second, third := r.submitQueries(2, "b", interactiveQuery, 100*time.Millisecond), r.submitQueries(2, "c", interactiveQuery, 100*time.Millisecond)
		r.queries.Wait()
		require.LessOrEqual(t, slices.Max(slices.Concat(second, third)), int64(200))
	})
}

func TestDominantUserAndTheOthersHaveSlotsOfTheirOwn(t *testing.T) {
	runAdmission(t, func(t *testing.T, r *admissionRun) {
		dominantMS := r.submitQueries(100, "a", interactiveQuery, 100*time.Millisecond)
		secondMS := r.submitQueries(2, "b", interactiveQuery, 400*time.Millisecond)
		thirdMS := r.submitQueries(2, "c", interactiveQuery, 400*time.Millisecond)
		r.queries.Wait()
		require.Equal(t, []int64{0, 0, 0, 400}, slices.Concat(secondMS, thirdMS))
		require.Equal(t, []int64{0, 0, 0, 100, 100, 100, 200}, dominantMS[:7])
	})
}

func TestUserIsDominantWithOverTwoThirdsOfTheQueries(t *testing.T) {
	runAdmission(t, func(t *testing.T, r *admissionRun) {
		r.submitQueries(10, "b", interactiveQuery, time.Millisecond)
		r.submitQueries(20, "a", interactiveQuery, time.Millisecond)
		require.False(t, r.admission.isDominant("a"))
		r.submitQueries(1, "a", interactiveQuery, time.Millisecond)
		require.True(t, r.admission.isDominant("a"))
		require.False(t, r.admission.isDominant("b"))
	})
}

func TestOneSlowRunDoesNotPutAShapeBehindHeavyQueries(t *testing.T) {
	runAdmission(t, func(t *testing.T, r *admissionRun) {
		r.submitQueries(200, "a", heavyQuery, time.Minute)
		r.submitQueries(1, "a", interactiveQuery, time.Second)
		time.Sleep(2 * time.Second)
		startMS := r.submitQueries(1, "a", interactiveQuery, time.Millisecond)
		r.queries.Wait()
		require.Equal(t, []int64{2000}, startMS)
		require.Empty(t, r.admission.heavyCounts)
	})
}

func TestTimeoutInTheQueueSaysSo(t *testing.T) {
	runAdmission(t, func(t *testing.T, r *admissionRun) {
		r.submitQueries(10, "a", heavyQuery, time.Minute)
		ticket, err := r.admission.enqueue("a", heavyQuery)
		require.NoError(t, err)
		defer ticket.close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err = ticket.waitForStart(ctx)
		require.Equal(t, errcode.Timeout, errcode.Get(err))
		require.ErrorContains(t, err, "queue for heavy queries, of which 6 were running")
	})
}

func TestSlotsFollowTheCapacityOfTheWorkers(t *testing.T) {
	runAdmission(t, func(t *testing.T, r *admissionRun) {
		var capacity atomic.Int64
		r.measureLoad = func() clusterLoad {
			if int64(r.admission.countRunning()) > capacity.Load() {
				return highLoad
			}
			return lowLoad
		}
		for _, test := range []struct{ capacity, minCount, maxCount int }{{100, 24, 24}, {10, 7, 12}, {1, 3, 3}} {
			capacity.Store(int64(test.capacity))
			r.submitQueries(250, "a", interactiveQuery, 10*time.Millisecond)
			time.Sleep(65 * time.Millisecond)
			require.GreaterOrEqual(t, r.admission.countRunning(), test.minCount)
			require.LessOrEqual(t, r.admission.countRunning(), test.maxCount)
			r.queries.Wait()
		}
	})
}

func TestQueriesThatFindAFreeSlotAddNone(t *testing.T) {
	runAdmission(t, func(t *testing.T, r *admissionRun) {
		r.measureLoad = func() clusterLoad { return lowLoad }
		for range 100 {
			r.submitQueries(minInteractiveSlots, "a", interactiveQuery, time.Millisecond)
			r.queries.Wait()
		}
		require.Equal(t, minInteractiveSlots, r.admission.interactiveSlots)
	})
}

// The three slots answer 300 queries a second, and user a sends 1,000.
func TestOverloadIsRefusedEarlyAndByUser(t *testing.T) {
	runAdmission(t, func(t *testing.T, r *admissionRun) {
		const queryTime, firstCheckedMS, endMS = 10 * time.Millisecond, 2000, 5000
		type arrival struct {
			timeMS  int64
			startMS []int64
		}
		arrivals := map[string][]arrival{}
		for timeMS := range int64(endMS) {
			users := []string{"a"}
			if timeMS%100 == 0 {
				users = append(users, "b")
			}
			for _, user := range users {
				if err := (&Dispatcher{admission: r.admission}).CheckCapacity(user); err != nil {
					require.Equal(t, errcode.Overloaded, errcode.Get(err))
					require.Equal(t, "a", user)
				} else if startMS := r.submitQueries(1, user, interactiveQuery, queryTime); timeMS >= firstCheckedMS {
					arrivals[user] = append(arrivals[user], arrival{timeMS, startMS})
				}
			}
			time.Sleep(time.Millisecond)
			synctest.Wait()
		}
		r.queries.Wait()
		require.InDelta(t, 300*(endMS-firstCheckedMS)/1000, len(arrivals["a"]), 20)
		for user, maxWait := range map[string]time.Duration{"a": 3 * maxOverloadedWait, "b": 0} {
			for _, query := range arrivals[user] {
				require.LessOrEqual(t, query.startMS[0]-query.timeMS, maxWait.Milliseconds(), user)
			}
		}
		r.submitQueries(MaxQueriesPerUser, "a", interactiveQuery, queryTime) // The overload has ended.
	})
}

func TestQueueOfHeavyQueriesDoesNotRefuseCheapOnes(t *testing.T) {
	for _, slowQuery := range []queryCost{heavyQuery, undeclaredQuery} {
		runAdmission(t, func(t *testing.T, r *admissionRun) {
			const queryTime = time.Minute
			r.submitQueries(MaxQueriesPerUser, "a", slowQuery, queryTime)
			time.Sleep(queryTime - overloadDuration/4)
			dispatcher := &Dispatcher{admission: r.admission}
			require.Equal(t, errcode.Overloaded, errcode.Get(dispatcher.CheckCapacity("a")))
			for range 10 {
				time.Sleep(overloadDuration / 2)
				require.NoError(t, dispatcher.CheckCapacity("a"))
				r.submitQueries(1, "a", trivialQuery, time.Millisecond)
				r.submitQueries(1, "a", interactiveQuery, time.Millisecond)
			}
		})
	}
}
