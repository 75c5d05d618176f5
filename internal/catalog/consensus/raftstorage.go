package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// raftStorage presents a raftLog as raft.Storage.
type raftStorage struct {
	log *raftLog
	// commitIndex starts at the applied index. It is not stored: the leader supplies it again.
	commitIndex uint64
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(s.log.term), Vote: new(s.log.vote), Commit: new(s.commitIndex)}, s.buildConfState(), nil
}

func (s raftStorage) buildConfState() *raftpb.ConfState {
	state := new(raftpb.ConfState)
	for index := range s.log.identity.Names {
		state.Voters = append(state.Voters, uint64(index+1))
	}
	return raftpb.EnsureConfState(state)
}

func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= s.log.start.Index {
		return nil, raft.ErrCompacted
	}
	return limitEntries(s.log.listEntriesAfter(low - 1)[:high-low], maxBytes), nil
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	if index < s.log.start.Index {
		return 0, raft.ErrCompacted
	}
	found, ok := s.log.findPosition(index)
	if !ok {
		return 0, raft.ErrUnavailable
	}
	return found.Term, nil
}

func (s raftStorage) LastIndex() (uint64, error) { return s.log.getLast().Index, nil }

func (s raftStorage) FirstIndex() (uint64, error) { return s.log.start.Index + 1, nil }

// Snapshot returns only a position. It tells a follower to fetch the state with copyMember.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	start := s.log.start
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &start.Index, Term: &start.Term, ConfState: s.buildConfState()}}, nil
}
