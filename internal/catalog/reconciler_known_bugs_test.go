package catalog

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// frozenStorage blocks each deletion until resumed is closed. Its reads work.
type frozenStorage struct {
	*fakeEnvironment
	resumed <-chan struct{}
}

func (s frozenStorage) DeleteCopy(snapshot.ExtentIdentity) error {
	<-s.resumed
	return nil
}

func TestHungDeletionDoesNotBlockAVerification(t *testing.T) {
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
		client := NewClient(network.Listen("w0", new(rpc.Mux)), []rpc.Peer{{Name: "c0"}})
		session, err := client.Register(ctx, Registration{}, frozenStorage{fake, ctx.Done()})
		require.NoError(t, err)
		runner.Go(func() { assert.NoError(t, session.Run(ctx)) })

		verification := Assignment{Extent: 1, State: CopyComplete, BatchCount: 1, VerifySince: 10}
		require.Equal(t, []string{"verify 1"}, fake.sendList(AssignmentList{Revision: 10, Assignments: []Assignment{verification}}))
		verification.Extent, verification.VerifySince = 6, 11
		events := fake.sendList(AssignmentList{Revision: 11, Assignments: []Assignment{{Extent: 1, State: CopyRemoved}, verification}})
		if !slices.Contains(events, "verify 6") {
			err = fmt.Errorf("the verification waits for the deletion of another copy: the events are %q", events)
		}
		knownbug.ExpectFailure(t, "waits for the deletion", err)
	})
}
