package service

import (
	"context"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wakeup"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/state"
)

// A replication round costs the leader's link about ten times what a commit does, and rounds
// that commits use up delay the snapshots of queries. So the more groups one round carried,
// the later the next one starts. A lone writer never waits. See journal/catalog-link.md.
const (
	commitDelayPerGroup = 2500 * time.Microsecond
	maxCommitDelay      = 10 * time.Millisecond
	// maxCommitBytes closes a round. A larger group is a round of its own.
	maxCommitBytes = 32 << 10
)

type pendingCommit struct {
	group     *catalog.Group
	byteCount int
	// reply and err are set when done is closed.
	done  chan struct{}
	reply *catalog.CommitReply
	err   error
}

// commitQueue holds the groups of the next rounds.
type commitQueue struct {
	wakeups wakeup.Signal

	mu      sync.Mutex
	pending []*pendingCommit
}

func (q *commitQueue) add(commit *pendingCommit) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.pending = append(q.pending, commit)
	q.wakeups.Notify()
}

func (q *commitQueue) takeRound() []*pendingCommit {
	q.mu.Lock()
	defer q.mu.Unlock()
	count := 0
	for byteCount := 0; count < len(q.pending); count++ {
		if byteCount += q.pending[count].byteCount; byteCount > maxCommitBytes && count > 0 {
			break
		}
	}
	round := q.pending[:count]
	q.pending = q.pending[count:]
	return round
}

func (s *Service) commitGroup(ctx context.Context, group *catalog.Group) (*catalog.CommitReply, error) {
	if err := s.checkNoRefusal(errcode.CatalogUnavailable, ""); err != nil {
		return nil, err
	}
	commit := &pendingCommit{group: group, byteCount: len(wire.Marshal(group)), done: make(chan struct{})}
	s.commits.add(commit)
	select {
	case <-commit.done:
		return commit.reply, commit.err
	case <-s.closed:
		return nil, errcode.New(errcode.CatalogUnavailable, "coordinator %s is shutting down", s.config.Consensus.Name)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *Service) runCommitter(ctx context.Context) {
	for ctx.Err() == nil {
		round := s.commits.takeRound()
		if len(round) == 0 {
			s.commits.wakeups.Wait(ctx)
			continue
		}
		nextStart := time.Now().Add(min(time.Duration(len(round)-1)*commitDelayPerGroup, maxCommitDelay))
		// A round that ends soon lets the next one carry more groups. One that crosses a long distance overlaps with the next.
		overlapContext, cancel := context.WithTimeout(ctx, maxCommitDelay)
		s.tasks.Go(func() {
			defer cancel()
			s.commitRound(ctx, round)
		})
		<-overlapContext.Done()
		_ = clock.Sleep(ctx, time.Until(nextStart)) // The loop checks ctx.
	}
}

func (s *Service) commitRound(ctx context.Context, round []*pendingCommit) {
	command := &state.CommitGroups{}
	for _, commit := range round {
		command.Groups = append(command.Groups, commit.group)
	}
	replies, err := proposeOnce[[]*catalog.CommitReply](ctx, s, 0, command)
	for index, commit := range round {
		if commit.err = err; err == nil {
			commit.reply = replies[index]
		}
		close(commit.done)
	}
}
