package consensus

// highWaterMark is the latest entry that a process has applied. After a disk error or a copy, the state
// returns to a checkpoint, and Node.View must not expose it before the log has been applied again.
type highWaterMark struct {
	// identity is zero until the process has applied an entry.
	identity identity
	applied  position
}

// isReachedBy reports whether the state of s includes the mark.
func (m *highWaterMark) isReachedBy(s *storage) bool {
	switch {
	case m.identity.ClusterID == 0:
		return true
	case m.identity.isEqual(s.log.identity):
		return s.applied.compare(m.applied) >= 0
	}
	// Positions of different generations are unrelated. An entry of the current term follows all that the recovery has kept.
	return s.applied.Term == s.log.term
}

func (m *highWaterMark) advanceTo(s *storage) {
	if m.isReachedBy(s) {
		m.identity, m.applied = s.log.identity, s.applied
	}
}
