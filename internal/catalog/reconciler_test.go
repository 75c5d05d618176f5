package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// fakeEnvironment is both the leader and the storage of one Session. It records what the session does.
type fakeEnvironment struct {
	lists        chan *AssignmentList
	fetchResults chan error
	events       chan string
	// commitTime is how long the leader takes to accept a report.
	commitTime atomic.Int64
}

func (f *fakeEnvironment) ListCopies() []snapshot.ExtentIdentity {
	return []snapshot.ExtentIdentity{{Extent: 1}, {Extent: 5}, {Extent: 6}, {Extent: 9}}
}

func (f *fakeEnvironment) CompareExtent(context.Context, *Assignment) (*DigestReport, error) {
	return nil, errors.ErrUnsupported
}

func (f *fakeEnvironment) SealExtent(batches snapshot.BatchRange, _ []snapshot.Span) error {
	if batches.End > 1 {
		return fmt.Errorf("extent %d has 1 batch", batches.Extent)
	}
	return nil
}

func (f *fakeEnvironment) FetchExtent(ctx context.Context, assignment *Assignment) error {
	f.events <- fmt.Sprint("fetch ", assignment.Extent)
	select {
	case err := <-f.fetchResults:
		return err
	case <-ctx.Done():
		f.events <- fmt.Sprint("cancel ", assignment.Extent)
		return ctx.Err()
	}
}

func (f *fakeEnvironment) VerifyExtent(ctx context.Context, batches snapshot.BatchRange) error {
	f.events <- fmt.Sprint("verify ", batches.Extent)
	select {
	case err := <-f.fetchResults:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (f *fakeEnvironment) DeleteCopy(identity snapshot.ExtentIdentity) error {
	f.events <- fmt.Sprint("delete ", identity.Extent)
	return nil
}

func (f *fakeEnvironment) GetHealth() Health { return Health{} }

func (f *fakeEnvironment) registerLeader(mux *rpc.Mux) {
	locate := func(leader.Caller) (rpc.Peer, bool) { return rpc.Peer{}, true }
	RegisterProcedure.Handle(mux, locate, func(context.Context, *RegisterRequest) (*RegisterReply, error) {
		return &RegisterReply{Incarnation: Incarnation{Revision: 1}}, nil
	})
	HeartbeatProcedure.Handle(mux, locate, func(context.Context, *HeartbeatRequest) (*HeartbeatReply, error) {
		return &HeartbeatReply{IntervalMilliseconds: 1_000, AssignmentRevision: 1_000}, nil
	})
	ListAssignmentsProcedure.Handle(mux, locate, func(_ context.Context, request *AssignmentRequest) (*AssignmentList, error) {
		if len(f.lists) == 0 {
			return &AssignmentList{Revision: request.Since}, nil
		}
		return <-f.lists, nil
	})
	OfferCopiesProcedure.Handle(mux, locate, func(_ context.Context, request *OfferRequest) (*OfferReply, error) {
		var extents []snapshot.ExtentID
		for _, identity := range request.Copies {
			extents = append(extents, identity.Extent)
		}
		f.events <- fmt.Sprint("offer ", extents)
		return &OfferReply{Obsolete: slices.DeleteFunc(request.Copies, func(identity snapshot.ExtentIdentity) bool { return identity.Extent == 1 })}, nil
	})
	ReportCopiesProcedure.Handle(mux, locate, func(_ context.Context, request *ReportRequest) (*struct{}, error) {
		time.Sleep(time.Duration(f.commitTime.Load()))
		for _, report := range request.Copies {
			f.events <- fmt.Sprintf("report %d complete=%t incompleteSince=%d", report.Extent, report.IsComplete, report.IncompleteSince)
		}
		for _, report := range request.Verifications {
			f.events <- fmt.Sprintf("verified %d since %d", report.Extent, report.VerifySince)
		}
		return &struct{}{}, nil
	})
}

// collectEvents returns what the session does within a minute.
func (f *fakeEnvironment) collectEvents() (events []string) {
	time.Sleep(time.Minute)
	for len(f.events) > 0 {
		events = append(events, <-f.events)
	}
	return events
}

func (f *fakeEnvironment) sendList(list AssignmentList) []string {
	f.lists <- &list
	return f.collectEvents()
}

func runSession(t *testing.T, test func(*testing.T, *fakeEnvironment)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		network, mux := simnet.New(1), new(rpc.Mux)
		defer network.Close()
		fake := &fakeEnvironment{lists: make(chan *AssignmentList, 1), fetchResults: make(chan error), events: make(chan string, 100)}
		fake.registerLeader(mux)
		network.Listen("c0", mux)
		session, err := NewClient(network.Listen("w0", new(rpc.Mux)), []rpc.Peer{{Name: "c0"}}).Register(t.Context(), Registration{}, fake)
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- session.Run(ctx) }()
		defer func() {
			cancel()
			require.NoError(t, <-result)
		}()
		test(t, fake)
	})
}

func TestFullListDeletesOnlyExtentsThatCatalogKnows(t *testing.T) {
	runSession(t, func(t *testing.T, fake *fakeEnvironment) {
		assignments := []Assignment{{Extent: 5, State: CopyComplete, BatchCount: 2}}
		events := fake.sendList(AssignmentList{Revision: 10, IsFull: true, MinExtent: 2, NextExtent: 9, Assignments: assignments})
		require.Equal(t, []string{"report 5 complete=false incompleteSince=0", "offer [1 6]", "delete 6"}, events)
	})
}

func TestFullListReportsMissingOpenCopies(t *testing.T) {
	runSession(t, func(t *testing.T, fake *fakeEnvironment) {
		require.Equal(t, []string{"fetch 6"}, fake.sendList(AssignmentList{Revision: 10, Assignments: []Assignment{{Extent: 6, State: CopyIncomplete}}}))
		assignments := []Assignment{{Extent: 3}, {Extent: 4, BatchCount: 1}, {Extent: 5, BatchCount: 1}, {Extent: 6, BatchCount: 1}}
		events := fake.sendList(AssignmentList{Revision: 11, IsFull: true, Assignments: assignments})
		require.Equal(t, []string{"cancel 6", "report 4 complete=false incompleteSince=0", "report 6 complete=false incompleteSince=0"}, events)
	})
}

func TestListOfDeposedLeaderIsIgnored(t *testing.T) {
	runSession(t, func(t *testing.T, fake *fakeEnvironment) {
		require.Empty(t, fake.sendList(AssignmentList{Revision: 10, Assignments: []Assignment{{Extent: 5, State: CopyComplete, BatchCount: 1}}}))
		require.Empty(t, fake.sendList(AssignmentList{Revision: 9, Assignments: []Assignment{{Extent: 5, State: CopyRemoved}}}))
	})
}

func TestFetchesAreLimitedAndEndBeforeDelete(t *testing.T) {
	runSession(t, func(t *testing.T, fake *fakeEnvironment) {
		var assignments []Assignment
		for extent := range snapshot.ExtentID(maxRunningFetchCount + 1) {
			assignments = append(assignments, Assignment{Extent: 11 + extent, State: CopyIncomplete, IncompleteSince: 9})
		}
		events := fake.sendList(AssignmentList{Revision: 10, Assignments: assignments})
		require.ElementsMatch(t, []string{"fetch 12", "fetch 13", "fetch 14", "fetch 15"}, events)
		require.Empty(t, fake.sendList(AssignmentList{Revision: 11, Assignments: assignments}))
		events = fake.sendList(AssignmentList{Revision: 12, Assignments: []Assignment{{Extent: 13, State: CopyRemoved}}})
		require.Equal(t, []string{"cancel 13", "delete 13", "fetch 11"}, events)
	})
}

func TestNewestRecordsAreFetchedFirstAndALastCopyWaitsForNoMove(t *testing.T) {
	runSession(t, func(t *testing.T, fake *fakeEnvironment) {
		var assignments []Assignment
		for index := range int64(maxRunningFetchCount + 1) {
			assignments = append(assignments, Assignment{Extent: snapshot.ExtentID(11 + index), State: CopyIncomplete, IncompleteSince: 9, NewestTime: -index})
		}
		events := fake.sendList(AssignmentList{Revision: 10, Assignments: assignments})
		require.ElementsMatch(t, []string{"fetch 11", "fetch 12", "fetch 13", "fetch 14"}, events)
		assignments[0].IsLastCopy, assignments[4].IsLastCopy = true, true
		events = fake.sendList(AssignmentList{Revision: 11, Assignments: assignments})
		require.ElementsMatch(t, []string{"cancel 11", "fetch 11", "fetch 15"}, events)
	})
}

func TestSlowCatalogDoesNotLimitTheRateOfFetches(t *testing.T) {
	runSession(t, func(t *testing.T, fake *fakeEnvironment) {
		const copyCount, commitTime = 48, 400 * time.Millisecond
		var assignments []Assignment
		for extent := range snapshot.ExtentID(copyCount) {
			assignments = append(assignments, Assignment{Extent: 11 + extent, State: CopyIncomplete, IncompleteSince: 9})
		}
		events := fake.sendList(AssignmentList{Revision: 10, Assignments: assignments})
		fake.commitTime.Store(int64(commitTime))
		startTime := time.Now()
		for range copyCount {
			fake.fetchResults <- nil
			time.Sleep(time.Millisecond)
		}
		require.Less(t, time.Since(startTime), 3*commitTime)
		require.Len(t, append(events, fake.collectEvents()...), 2*copyCount, "expected one fetch and one report for each copy")
	})
}

func TestFailedFetchIsRetriedAndThenReported(t *testing.T) {
	runSession(t, func(t *testing.T, fake *fakeEnvironment) {
		assignments := []Assignment{{Extent: 8, State: CopyIncomplete, IncompleteSince: 9}}
		require.Equal(t, []string{"fetch 8"}, fake.sendList(AssignmentList{Revision: 10, Assignments: assignments}))
		fake.fetchResults <- errors.New("no source is reachable")
		require.Equal(t, []string{"fetch 8"}, fake.collectEvents())
		fake.fetchResults <- nil
		require.Equal(t, []string{"report 8 complete=true incompleteSince=9"}, fake.collectEvents())
	})
}

func TestVerificationIsReportedOnlyForTheDecisionThatPrecededIt(t *testing.T) {
	runSession(t, func(t *testing.T, fake *fakeEnvironment) {
		newList := func(revision, verifySince Revision) AssignmentList {
			return AssignmentList{Revision: revision, Assignments: []Assignment{{Extent: 7, State: CopyComplete, BatchCount: 1, VerifySince: verifySince}}}
		}
		require.Equal(t, []string{"verify 7"}, fake.sendList(newList(10, 10)))
		require.Empty(t, fake.sendList(newList(11, 10)), "the running verification continues")
		require.Equal(t, []string{"verify 7"}, fake.sendList(newList(12, 12)))
		fake.fetchResults <- errors.New("too many open files")
		require.Equal(t, []string{"verify 7"}, fake.collectEvents())
		fake.fetchResults <- nil
		require.Equal(t, []string{"verified 7 since 12"}, fake.collectEvents())

		require.Equal(t, []string{"verify 7"}, fake.sendList(newList(13, 13)))
		fake.fetchResults <- errcode.New(errcode.ShardUnavailable, "the copy is damaged")
		require.Equal(t, []string{"report 7 complete=false incompleteSince=0"}, fake.collectEvents())
	})
}
