package pgwire

import (
	"slices"

	"github.com/shardstat/shardstat/internal/server/pgcatalog"
)

// describeSession returns s as the system functions of one statement see it.
func (s *session) describeSession() *pgcatalog.Session {
	return &pgcatalog.Session{ProcessID: int(s.key.ProcessID), ListPeerIDs: func() (ids []int) {
		s.server.mu.Lock()
		defer s.server.mu.Unlock()
		for id, other := range s.server.sessions {
			if other.passwordDigest == s.passwordDigest {
				ids = append(ids, int(id))
			}
		}
		slices.Sort(ids)
		return ids
	}}
}

// terminatePeers closes the sessions with the given process IDs and the password of s, which cancels their statements.
func (s *session) terminatePeers(ids []int) {
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	for _, id := range ids {
		if other := s.server.sessions[uint32(id)]; other != nil && other.passwordDigest == s.passwordDigest {
			s.server.goroutines.Go(func() { other.connection.Close() }) // Closing a TLS connection writes to it.
		}
	}
}
