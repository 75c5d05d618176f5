package coordinator

import (
	"context"
	"sync"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/server/auth"
)

// coreShare schedules what statements compute on the coordinator: constants, series, lookups and joins of results.
// As on a worker, the statement that has had the least service runs first, and a dominant token after the others.
type coreShare struct {
	cores *cpu.Scheduler

	mu sync.Mutex
	// jobCounts has the running computations of each token that has any, and jobCount their sum.
	jobCounts map[string]int
	jobCount  int
}

// compute runs work on one of the cores. Work that waits for another node must call cpu.Suspend.
func (s *coreShare) compute(ctx context.Context, user auth.User, work func(context.Context) error) error {
	job := s.cores.NewJob()
	if job == nil {
		return work(ctx)
	}
	token := string(user.ID[:])
	job.IsDominant = panics.CallLocked(&s.mu, func() bool {
		s.addJobsLocked(token, 1)
		return dispatch.IsDominantShare(s.jobCounts[token], s.jobCount)
	})
	defer panics.RunLocked(&s.mu, func() { s.addJobsLocked(token, -1) })
	return job.Run(ctx, work)
}

func (s *coreShare) addJobsLocked(token string, count int) {
	s.jobCount += count
	s.jobCounts[token] += count
	if s.jobCounts[token] == 0 {
		delete(s.jobCounts, token)
	}
}
