package collective

import (
	"slices"
	"sync"
	"time"
)

// A session is freed after sessionIdleTimeout if no later request says that its query has ended. After a slow
// request the other workers may need much longer, so it waits for twice that request's time, up to maxSessionIdleTimeout.
const (
	sessionIdleTimeout    = 5 * time.Second
	maxSessionIdleTimeout = 3 * time.Minute
)

// sessionTable holds a node's sessions. There are few, since admission control bounds the running queries.
type sessionTable struct {
	config   *Config
	mu       sync.Mutex
	sessions []*Session
	// timer runs while there are sessions.
	timer    *time.Timer
	isClosed bool
}

// open returns the session of query until release, and first ends those of the
// root's finished queries, so that their buffers can serve this one.
func (t *sessionTable) open(query queryID, finished finishedQueries) *Session {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.endSessionsLocked(func(s *Session) bool {
		return s.id.RootNonce == query.RootNonce && finished.contains(s.id.Number, query.Number)
	})
	index := slices.IndexFunc(t.sessions, func(s *Session) bool { return s.id == query })
	if index < 0 {
		index, t.sessions = len(t.sessions), append(t.sessions, newSession(query, t.config))
	}
	if t.sessions[index].userCount++; t.sessions[index].userCount == 1 {
		t.sessions[index].busySince = time.Now()
	}
	if t.timer == nil && !t.isClosed {
		t.timer = time.AfterFunc(sessionIdleTimeout, t.endIdleSessions)
	}
	return t.sessions[index]
}

func (t *sessionTable) release(session *Session) {
	t.mu.Lock()
	defer t.mu.Unlock()
	session.userCount--
	now := time.Now()
	if expiryTime := now.Add(max(sessionIdleTimeout, min(2*now.Sub(session.busySince), maxSessionIdleTimeout))); expiryTime.After(session.expiryTime) {
		session.expiryTime = expiryTime
	}
	t.endSessionsLocked(func(*Session) bool { return t.isClosed })
}

// countUsed returns the number of queries for which the node is working or waiting.
func (t *sessionTable) countUsed() (count int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, session := range t.sessions {
		count += min(session.userCount, 1)
	}
	return count
}

func (t *sessionTable) endIdleSessions() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.endSessionsLocked(func(s *Session) bool { return !time.Now().Before(s.expiryTime) })
	t.timer = nil
	if len(t.sessions) > 0 && !t.isClosed {
		t.timer = time.AfterFunc(sessionIdleTimeout, t.endIdleSessions)
	}
}

// endSessionsLocked ends the unused sessions that match.
func (t *sessionTable) endSessionsLocked(matches func(*Session) bool) {
	t.sessions = slices.DeleteFunc(t.sessions, func(session *Session) bool {
		if session.userCount > 0 || !matches(session) {
			return false
		}
		session.close()
		return true
	})
}

func (t *sessionTable) evictCaches() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, session := range t.sessions {
		session.evictCaches()
	}
}

func (t *sessionTable) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isClosed = true
	if t.timer != nil {
		t.timer.Stop()
	}
	t.endSessionsLocked(func(*Session) bool { return true })
}
