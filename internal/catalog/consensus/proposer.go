package consensus

import (
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// maxBatchBytes closes a batch. A larger command is a batch of its own.
	maxBatchBytes = 32 << 10
	// maxLeaderlessTicks is how long proposals wait for an election before they fail.
	maxLeaderlessTicks = 3 * electionTicks
)

// proposal is one call of Propose, or of WaitForBarrier if command is nil.
type proposal struct {
	command []byte
	outcome chan outcome
	// onApplied, if not nil, runs between command and the next one.
	onApplied func(*storage)
	// isAbandoned is set once the caller has returned.
	isAbandoned atomic.Bool
}

type outcome struct {
	result any
	err    error
}

// proposer turns a member's proposals into log entries, at most once each.
//
// One batch is in flight, and it is addressed to one term. Only the leader of that
// term appends it, and only once, so it may be sent any number of times. Once an
// entry of a later term is applied without it, it can never commit, and its
// proposals are free to join a new batch.
type proposer struct {
	queue []*proposal
	// batch is the proposals in flight, and message the MsgProp that carries them.
	batch   []*proposal
	id      batchID
	message *raftpb.Message
	// mayBeLost is set when a call to the recipient of message fails.
	mayBeLost       bool
	leaderlessTicks int
}

func (r *replica) enqueueProposalLocked(submitted *proposal) {
	r.proposer.queue = append(r.proposer.queue, submitted)
	r.maybeSendBatchLocked()
	r.processReadyLocked()
}

func (r *replica) maybeSendBatchLocked() {
	p := &r.proposer
	if p.batch != nil || r.leaderID == 0 {
		return
	}
	var commands [][]byte
	for size := 0; len(p.queue) > 0 && (size == 0 || size+len(p.queue[0].command) <= maxBatchBytes); p.queue = p.queue[1:] {
		if next := p.queue[0]; !next.isAbandoned.Load() {
			p.batch, size = append(p.batch, next), size+len(next.command)
			if next.command != nil {
				commands = append(commands, next.command)
			}
		}
	}
	if p.batch == nil {
		return
	}
	p.id = batchID{proposer: r.nonce, sequence: p.id.sequence + 1}
	p.message = &raftpb.Message{
		Type: raftpb.MsgProp.Enum(), To: new(r.leaderID), Term: new(r.storage.log.term),
		Entries: []*raftpb.Entry{{Data: encodeBatch(p.id, commands)}},
	}
	r.transmitBatchLocked()
}

func (r *replica) transmitBatchLocked() {
	r.proposer.mayBeLost = false
	if message := r.proposer.message; message.GetTo() == r.node.id {
		r.acceptBatchLocked(message)
	} else {
		r.sendLocked(message)
	}
}

func (r *replica) tickProposerLocked() {
	p := &r.proposer
	p.queue = slices.DeleteFunc(p.queue, func(queued *proposal) bool { return queued.isAbandoned.Load() })
	if p.batch != nil && p.mayBeLost && p.message.GetTo() == r.leaderID {
		r.transmitBatchLocked()
	}
	if p.leaderlessTicks++; r.leaderID != 0 {
		p.leaderlessTicks = 0
	} else if p.leaderlessTicks > maxLeaderlessTicks && len(p.batch)+len(p.queue) > 0 {
		p.failProposals(r.node.newUnavailableError("no leader is reachable"))
	}
}

// listCommands returns the proposals with a command in the batch id, if that is the batch in flight.
func (p *proposer) listCommands(id batchID) []*proposal {
	if id != p.id {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.batch), func(batched *proposal) bool { return batched.command == nil })
}

// observeEntry settles the batch in flight, if the applied entry decides its outcome.
func (p *proposer) observeEntry(term uint64, id batchID, results []any) {
	switch {
	case p.batch == nil:
	case id == p.id:
		for _, applied := range p.batch {
			var result any
			if applied.command != nil {
				result, results = results[0], results[1:]
			}
			applied.outcome <- outcome{result: result}
		}
		p.batch = nil
	case term > p.message.GetTerm():
		p.queue, p.batch = append(p.batch, p.queue...), nil
	}
}

func (p *proposer) failProposals(err error) {
	for _, failed := range slices.Concat(p.batch, p.queue) {
		failed.outcome <- outcome{err: err}
	}
	p.batch, p.queue = nil, nil
}
