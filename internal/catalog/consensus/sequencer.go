package consensus

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"
)

// A replication round costs the leader's link far more than a command does, so
// under sustained load rounds are paced and batches share them. A burst is not delayed.
const (
	roundsPerSecond = 250
	burstRounds     = 50
)

// urgentContext marks a MsgProp that a query waits for, and the MsgApp with its entry. Its round starts at once, and does not count toward roundsPerSecond.
var urgentContext = []byte{1}

func isUrgentMessage(message *raftpb.Message) bool {
	return bytes.Equal(message.GetContext(), urgentContext)
}

// sequencer is the leader's side of proposals: it drops repeated and overtaken batches, and groups the others into rounds.
type sequencer struct {
	// term is the term to which lastSequences and waiting belong.
	term          uint64
	lastSequences map[uint64]uint64 // by proposer
	// waiting is the entries of the next round.
	waiting     []*raftpb.Entry
	isScheduled bool
	limiter     *rate.Limiter
	// urgentIndex is at most the index of the latest urgent entry, and above that of every entry sent before it.
	urgentIndex uint64
}

func newSequencer() sequencer {
	return sequencer{lastSequences: map[uint64]uint64{}, limiter: rate.NewLimiter(roundsPerSecond, burstRounds)}
}

func (r *replica) isLeaderOfLocked(term uint64) bool {
	return r.leaderID == r.node.id && r.storage.log.term == term
}

// acceptBatchLocked handles a MsgProp from any member, this one included.
func (r *replica) acceptBatchLocked(message *raftpb.Message) {
	s := &r.sequencer
	if !r.isLeaderOfLocked(message.GetTerm()) {
		return
	}
	if s.term != message.GetTerm() {
		s.term, s.waiting = message.GetTerm(), nil
		clear(s.lastSequences)
	}
	for _, entry := range message.GetEntries() {
		if content, err := decodeEntry(entry.GetData()); err == nil && content.batch.sequence > s.lastSequences[content.batch.proposer] {
			s.lastSequences[content.batch.proposer] = content.batch.sequence
			s.waiting = append(s.waiting, entry)
		}
	}
	if isUrgentMessage(message) {
		s.urgentIndex = r.storage.log.getLast().Index + 1
		r.startRoundLocked()
	}
	if len(s.waiting) == 0 || s.isScheduled {
		return
	}
	if delay := s.limiter.Reserve().Delay(); delay == 0 {
		r.startRoundLocked()
	} else {
		r.scheduleLocked(&s.isScheduled, delay, r.startRoundLocked)
	}
}

func (r *replica) startRoundLocked() {
	s := &r.sequencer
	if len(s.waiting) > 0 && r.isLeaderOfLocked(s.term) {
		// Raft drops a proposal only when it is not the leader, and the next term then releases the batch.
		_ = r.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(r.node.id), Entries: s.waiting})
	}
	s.waiting = nil
}

// maybeMarkUrgent marks a MsgApp that carries the start of the latest urgent round.
func (s *sequencer) maybeMarkUrgent(message *raftpb.Message) {
	previousIndex := message.GetIndex()
	if previousIndex < s.urgentIndex && s.urgentIndex <= previousIndex+uint64(len(message.GetEntries())) {
		message.Context = urgentContext
	}
}
