package httpapi

import (
	"context"
	"flag"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

var stepStride = flag.Int("step-stride", 16, "TestEveryRequestHasOneOutcome tries each event but a cancellation at one in this many steps")

// A scenario sends one request in a new cluster, and lets an event happen at one of its steps.
type scenario struct {
	request string
	// event is one of the constants below, or a key of interferences.
	event string
	// step is the number of hops before the event.
	step int
}

// The event of these steps precedes or follows the first attempt.
const firstStep, lastStep = 0, math.MaxInt

const (
	cancelEvent          = "cancel"
	cancelWithoutIDEvent = "cancel without a request ID"
	disconnectEvent      = "disconnect"
	duplicateEvent       = "duplicate"
)

// drainDuration outlasts every message, command and batch that an attempt leaves in flight.
const drainDuration = time.Second

// scenarioResult is what the clients have seen.
type scenarioResult struct {
	// outcome is the reply that all final replies equal. It is not final if no attempt has got one.
	outcome apiReply
	// state follows the event and the outcome.
	state string
	// stepCount is the number of hops before the event.
	stepCount int
}

// interruptAttempt returns the replies to the first attempt and to any concurrent duplicate.
func (c *apiCluster) interruptAttempt(s scenario, call apiCall, requestID string) (replies []apiReply, stepCount int) {
	if s.step == firstStep {
		c.tryRequest(interferences[s.event].apply)
		return []apiReply{sendCall(c.t.Context(), c.follower, call, requestID)}, 0
	}
	ctx, disconnect := context.WithCancel(c.t.Context())
	defer disconnect()
	var firstReply apiReply
	ended := make(chan struct{})
	startTime := time.Now()
	c.hasLatency.Store(true)
	go func() {
		defer close(ended)
		firstReply = sendCall(ctx, c.follower, call, requestID)
	}()
	if s.step == lastStep {
		<-ended
	} else {
		time.Sleep(time.Duration(s.step)*stepDuration - stepDuration/2)
	}
	stepCount = int(time.Since(startTime) / stepDuration)
	c.hasLatency.Store(false) // The event overtakes the messages in flight.
	switch s.event {
	case cancelEvent, cancelWithoutIDEvent:
		c.cancelStatements()
	case disconnectEvent:
		disconnect()
	case duplicateEvent:
		replies = append(replies, sendCall(c.t.Context(), c.leader, call, requestID))
	default:
		if !c.tryRequest(interferences[s.event].apply) { // The attempt in flight may have caused the refusal.
			<-ended
			c.tryRequest(interferences[s.event].apply)
		}
	}
	<-ended
	return append(replies, firstReply), stepCount
}

// runScenario requires that all final replies are equal, and that no attempt changes anything after the first of them.
func runScenario(t *testing.T, s scenario) (result scenarioResult) {
	runAPICluster(t, 0, func(c *apiCluster) {
		call := parseCalls(strings.ReplaceAll(s.request, "BATCH", c.createFixture()))[0]
		requestID := "request"
		if s.event == cancelWithoutIDEvent {
			requestID = ""
		}
		var replies []apiReply
		replies, result.stepCount = c.interruptAttempt(s, call, requestID)
		if !slices.ContainsFunc(replies, apiReply.isFinal) && requestID != "" {
			replies = append(replies, sendCall(c.t.Context(), c.leader, call, requestID))
		}
		replies = slices.DeleteFunc(replies, func(reply apiReply) bool { return !reply.isFinal() })
		require.NotEmpty(c.t, replies, "a healthy cluster has left the outcome unknown")
		time.Sleep(drainDuration)
		result.outcome, result.state = replies[0], c.describeState()
		if requestID == "" {
			return
		}
		replies = append(replies, sendCall(c.t.Context(), c.leader, call, requestID))
		require.Equal(c.t, result.state, c.describeState(), "the repeat has changed the state")
		c.tryRequest(interferences[s.event].undo)
		expectedState := c.describeState()
		replies = append(replies, sendCall(c.t.Context(), c.follower, call, requestID))
		require.Equal(c.t, expectedState, c.describeState(), "the late duplicate has changed the state")
		for _, reply := range replies {
			require.Equal(c.t, result.outcome.status, reply.status, "%v, and then %v", result.outcome, reply)
			if call.path != "/v1/time/reset" { // Its reply has the current time.
				require.Equal(c.t, result.outcome.body, reply.body)
			}
		}
	})
	return result
}

// computeState returns the state after only request in a new cluster.
func computeState(t *testing.T, request string) (state string) {
	runAPICluster(t, 0, func(c *apiCluster) {
		c.createFixture()
		c.tryRequest(request)
		state = c.describeState()
	})
	return state
}

// checkSteps runs the scenarios of one request and one event, at each stride-th step from startStep on.
// A refusal must leave stateWithoutRequest, and a success the state of a success before or after the event.
func checkSteps(t *testing.T, s scenario, startStep, stride int, stateWithoutRequest string) {
	var serialStates []string
	checkStep := func(step int) (stepCount int) {
		s.step = step
		t.Logf("step %d", step)
		result := runScenario(t, s)
		switch {
		case result.outcome.status != http.StatusOK:
			require.Equal(t, stateWithoutRequest, result.state, "the request was refused: %v", result.outcome)
		case step == firstStep || step == lastStep:
			serialStates = append(serialStates, result.state)
		default:
			require.Contains(t, serialStates, result.state, "the request has succeeded")
		}
		return result.stepCount
	}
	if _, isInterference := interferences[s.event]; isInterference {
		checkStep(firstStep)
	}
	stepCount := checkStep(lastStep)
	for step := startStep; step <= stepCount; step += stride {
		checkStep(step)
	}
}

func TestEveryRequestHasOneOutcome(t *testing.T) {
	shorttest.Skip(t)
	if clocktest.DelegateToProcess(t) {
		return
	}
	events := []string{cancelEvent, cancelWithoutIDEvent, disconnectEvent, duplicateEvent}
	for eventIndex, event := range append(events, slices.Sorted(maps.Keys(interferences))...) {
		t.Run(event, func(t *testing.T) {
			t.Parallel()
			stateWithoutRequest := computeState(t, interferences[event].apply)
			for requestIndex, request := range changingRequests {
				stride := *stepStride
				if event == cancelEvent || event == cancelWithoutIDEvent {
					if stride = 1; parseCalls(request)[0].path != "/v1/query" {
						continue // Only a disconnection cancels another request than a statement.
					}
				}
				t.Run(strings.ReplaceAll(request, "/", " "), func(t *testing.T) {
					checkSteps(t, scenario{request: request, event: event}, 1+(eventIndex+requestIndex)%stride, stride, stateWithoutRequest)
				})
			}
		})
	}
}

// listLargeBatchCalls returns a request of each identity that covers a whole batch. Its body exceeds the share of memory.MinSize.
func listLargeBatchCalls() []apiCall {
	body := "ts,customer,bytes\n" + strings.Repeat("1999-12-02T00:00:00Z,"+strings.Repeat("x", 1000)+",1\n", 13_000)
	byContent := newBatchCall(body, http.Header{})
	byContent.path += "?dedup=content"
	return []apiCall{
		newBatchCall(body, http.Header{client.HeaderIdempotencyKey: {"large"}}),
		newBatchCall(body, http.Header{client.HeaderProducerID: {"p"}, client.HeaderProducerSequence: {"1"}}),
		byContent,
	}
}

// After a 413 the client sends the records in smaller batches.
func TestAttemptInFlightIsNotCommittedAfterARefusal(t *testing.T) {
	runAPICluster(t, memory.MinSize, func(c *apiCluster) {
		c.createFixture()
		large, small := c.workers[0], c.workers[1]
		const countQuery = "SELECT count(*) FROM hits"
		for _, call := range listLargeBatchCalls() {
			expectedCount := c.readRows(countQuery)
			isCommitting := make(chan struct{}, 1)
			c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
				if message.Method != catalog.CommitProcedure.Method || message.IsReply {
					return simnet.Verdict{}
				}
				select {
				case isCommitting <- struct{}{}:
				default:
				}
				return simnet.Verdict{Delay: drainDuration}
			})
			// The worker does not notice that the client has left, as in a partition.
			abandonedReply := make(chan apiReply, 1)
			go func() { abandonedReply <- sendCall(c.t.Context(), large, call, "") }()
			select {
			case <-isCommitting:
			case reply := <-abandonedReply:
				require.FailNow(c.t, "the attempt has ended without a commit", "%v", reply)
			}
			require.Equal(c.t, http.StatusRequestEntityTooLarge, sendCall(c.t.Context(), small, call, "").status)
			require.False(c.t, (<-abandonedReply).isFinal())
			require.Equal(c.t, expectedCount, c.readRows(countQuery))

			require.Contains(c.t, sendCall(c.t.Context(), large, call, "").body, `"duplicate":false`, "an attempt that begins after the refusal")
		}
	})
}

func TestRepeatOnANodeWithLessMemoryIsNotRefused(t *testing.T) {
	runAPICluster(t, memory.MinSize, func(c *apiCluster) {
		c.createFixture()
		large, small := c.workers[0], c.workers[1]
		for _, call := range listLargeBatchCalls() {
			first := sendCall(c.t.Context(), large, call, "")
			require.Equal(c.t, http.StatusOK, first.status, first.body)
			expected := apiReply{status: http.StatusOK, body: strings.Replace(first.body, `"duplicate":false`, `"duplicate":true`, 1)}
			require.Equal(c.t, expected, sendCall(c.t.Context(), small, call, ""))

			call.body += "\n" // The records are equal, but only a parse shows that.
			expectedStatus := http.StatusConflict
			if strings.HasSuffix(call.path, "content") {
				expectedStatus = http.StatusRequestEntityTooLarge
			}
			require.Equal(c.t, expectedStatus, sendCall(c.t.Context(), small, call, "").status)
		}

		insert := newStatementCall("INSERT INTO hits VALUES ('1999-12-02', 'beta', 9)" + strings.Repeat(" ", 100_000))
		require.Equal(c.t, http.StatusOK, sendCall(c.t.Context(), c.leader, insert, "stored").status)
		require.False(c.t, sendCall(c.t.Context(), c.follower, insert, "stored").isFinal())
		refusal := sendCall(c.t.Context(), c.follower, insert, "refused")
		require.Equal(c.t, http.StatusRequestEntityTooLarge, refusal.status)
		require.Equal(c.t, refusal, sendCall(c.t.Context(), c.leader, insert, "refused"))
	})
}

// The PostgreSQL port has no request IDs, and its clients take a timeout for a rollback.
func TestTimeoutWithoutARequestIDIsFinalUnlessItSaysOtherwise(t *testing.T) {
	runAPICluster(t, 0, func(c *apiCluster) {
		c.createFixture()
		expectedState := c.describeState()
		insert := parseCalls(`POST /v1/query {"sql": "INSERT INTO hits VALUES ('1999-12-02', 'beta', 9)", "timeout_ms": 500}`)[0]
		c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
			if message.Method == catalog.CommitProcedure.Method {
				return simnet.Verdict{Delay: drainDuration}
			}
			return simnet.Verdict{}
		})
		reply := sendCall(c.t.Context(), c.follower, insert, "")
		require.Equal(c.t, http.StatusGatewayTimeout, reply.status)
		require.NotContains(c.t, reply.body, "may or may not")
		time.Sleep(5 * drainDuration)
		require.Equal(c.t, expectedState, c.describeState())

		require.Contains(c.t, sendCall(c.t.Context(), c.follower, insert, "request").body, "may or may not")
	})
}

func TestCancellationThatCannotBeRecordedHasAnUnknownOutcome(t *testing.T) {
	runAPICluster(t, 0, func(c *apiCluster) {
		c.createFixture()
		const raftDelay = time.Minute
		c.Network.SetFilter(func(simnet.Message) simnet.Verdict { return simnet.Verdict{Delay: raftDelay} })
		replies := make(chan apiReply, 1)
		go func() { replies <- sendCall(c.t.Context(), c.leader, newStatementCall("DROP TABLE hits"), "request") }()
		synctest.Wait()
		c.cancelStatements()
		reply := <-replies
		require.Equal(c.t, http.StatusServiceUnavailable, reply.status)
		require.Regexp(c.t, "canceled on request.*may or may not", reply.body)
	})
}
