package collective

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/stopwatch"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

// Session is one node's state for one query: its byte counts, its share of the cores,
// and caches that save work between rounds. Losing it never changes a result.
type Session struct {
	id  queryID
	job *cpu.Job
	// memory stays empty. All reservations of the query on this node are its siblings, so that it never waits for its own memory in vain.
	memory   *memory.Reservation
	accesses sessionAccesses
	// stopwatch is nil unless the query is profiled.
	stopwatch  *stopwatch.Stopwatch
	tasks      taskTracker
	calls      callTable
	duplicates duplicateTable

	// values and files belong to the operators.
	values, files, leafResults, relayResults valueCache
	lists                                    listCache
	// hedges and rounds are used on the root only.
	rounds roundTable
	hedges [hedgeCauseCount]hedgeBudget

	// The sessionTable's mutex guards these.
	userCount int
	// busySince is when userCount last became positive. An unused session ends at expiryTime.
	busySince, expiryTime time.Time
}

func newSession(id queryID, config *Config) *Session {
	session := &Session{id: id, job: config.Cores.NewJob(), memory: newQueryReservation(config.Memory)}
	session.accesses.regular, session.accesses.standby = pagecache.NewAccess(), pagecache.NewAccess()
	if id.IsBackground {
		session.job = config.Cores.NewBackgroundJob()
	} else if session.job != nil {
		session.job.IsDominant = id.IsDominant
	}
	if id.IsProfiled {
		session.stopwatch = new(stopwatch.Stopwatch)
		session.accesses.regular.Stopwatch, session.accesses.standby.Stopwatch = session.stopwatch, session.stopwatch
		if session.job != nil {
			session.job.Stopwatch = session.stopwatch
		}
	}
	// No verifier fetches the results of a round that has failed.
	session.memory.SetJobEvictor(session.relayResults.evictUnused)
	session.lists.fetching, session.lists.memory = semaphore.NewWeighted(1), session.newReservation()
	return session
}

func newQueryReservation(budget *memory.Budget) *memory.Reservation {
	return budget.NewReservation(memory.Query, "the query")
}

func (s *Session) newReservation() *memory.Reservation { return s.memory.NewSibling("the query") }

// evictCaches drops what only saves time. The results of a relay stay, because their verifiers are about to fetch them.
func (s *Session) evictCaches() {
	s.values.evictUnused()
	s.leafResults.evictUnused()
}

// close must be called once, when the session has no user.
func (s *Session) close() {
	s.evictCaches()
	s.files.evictUnused()
	s.relayResults.evictUnused()
	s.lists.memory.Release()
}

// Load returns the session's value for key, and calls build if there is none yet. The
// value is valid until unpin, which must be called after an error too. The release
// function that build returns, if any, runs when the value is evicted or the session ends.
func Load[T any](ctx context.Context, session *Session, key string, build func() (T, func(), error)) (content T, unpin func(), err error) {
	return loadValue(ctx, &session.values, key, build)
}

// LoadFile is Load for a scratch file. A lack of memory does not evict it, since it has no reservation to return.
func LoadFile[T any](ctx context.Context, session *Session, key string, build func() (T, func(), error)) (content T, unpin func(), err error) {
	return loadValue(ctx, &session.files, key, build)
}
