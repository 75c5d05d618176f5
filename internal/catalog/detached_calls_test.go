package catalog

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// frozenStorage blocks each deletion until resumed is closed. Its reads work.
type frozenStorage struct {
	*fakeEnvironment
	resumed <-chan struct{}
}

func (s frozenStorage) DeleteCopy(identity snapshot.ExtentIdentity) error {
	<-s.resumed
	return s.fakeEnvironment.DeleteCopy(identity)
}

func runFrozenSession(t *testing.T, test func(t *testing.T, fake *fakeEnvironment, resume func())) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		fake := &fakeEnvironment{lists: make(chan *AssignmentList, 1), events: make(chan string, 100)}
		network, leaderMux := simnet.New(1), new(rpc.Mux)
		defer network.Close()
		fake.registerLeader(leaderMux)
		network.Listen("c0", leaderMux)
		var runner sync.WaitGroup
		defer runner.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		freeze, resume := context.WithCancel(ctx)
		defer resume()
		client := NewClient(network.Listen("w0", new(rpc.Mux)), []rpc.Peer{{Name: "c0"}})
		session, err := client.Register(ctx, Registration{}, frozenStorage{fake, freeze.Done()})
		require.NoError(t, err)
		runner.Go(func() { assert.NoError(t, session.Run(ctx)) })
		test(t, fake, resume)
	})
}

func TestHungDeletionDoesNotBlockAVerification(t *testing.T) {
	runFrozenSession(t, func(t *testing.T, fake *fakeEnvironment, _ func()) {
		verification := Assignment{Extent: 1, State: CopyComplete, BatchCount: 1, VerifySince: 10}
		require.Equal(t, []string{"verify 1"}, fake.sendList(AssignmentList{Revision: 10, Assignments: []Assignment{verification}}))
		var assignments []Assignment
		for extent := range snapshot.ExtentID(50) {
			assignments = append(assignments, Assignment{Extent: 1 + extent, State: CopyRemoved})
		}
		verification.Extent, verification.VerifySince = 60, 11
		require.Equal(t, []string{"verify 60"}, fake.sendList(AssignmentList{Revision: 11, Assignments: append(assignments, verification)}))
	})
}

func TestCopyWithAHungDeletionIsNeitherCountedNorOfferedNorFetched(t *testing.T) {
	runFrozenSession(t, func(t *testing.T, fake *fakeEnvironment, resume func()) {
		sendAssignment := func(revision Revision, state CopyState) []string {
			return fake.sendList(AssignmentList{Revision: revision, Assignments: []Assignment{{Extent: 5, State: state, BatchCount: 1}}})
		}
		require.Empty(t, sendAssignment(10, CopyRemoved))
		require.Equal(t, []string{"report 5 complete=false incompleteSince=0"}, sendAssignment(11, CopyComplete))
		require.Empty(t, sendAssignment(12, CopyIncomplete))
		resume()
		require.Equal(t, []string{"delete 5", "fetch 5"}, fake.collectEvents())
	})
	runFrozenSession(t, func(t *testing.T, fake *fakeEnvironment, _ func()) {
		require.Empty(t, fake.sendList(AssignmentList{Revision: 10, Assignments: []Assignment{{Extent: 5, State: CopyRemoved}}}))
		require.Empty(t, fake.sendList(AssignmentList{Revision: 11, Assignments: []Assignment{{Extent: 5, State: CopyUnlisted}}}))
	})
}
