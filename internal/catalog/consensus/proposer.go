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

// proposal is one call of Propose or its variants, or of WaitForBarrier if command and shared are nil.
type proposal struct {
	command []byte
	shared  *SharedCommand
	// isUrgent exempts the proposal's batch from the sequencer's rate limit, and from the waits for other batches and calls.
	isUrgent bool
	outcome  chan outcome
	// onApplied, if not nil, runs between command and the next one.
	onApplied func(*storage)
	// isAbandoned is set once the caller has returned.
	isAbandoned atomic.Bool
}

func hasUrgentProposal(proposals []*proposal) bool {
	return slices.ContainsFunc(proposals, func(listed *proposal) bool { return listed.isUrgent })
}

type outcome struct {
	result any
	err    error
}

// batch is the proposals of one log entry.
type batch struct {
	id        batchID
	proposals []*proposal
	// commandIndexes has, for each of proposals, the index of its command in the entry, or noCommand.
	commandIndexes []int
	// message is the MsgProp that carries the entry.
	message *raftpb.Message
	// mayBeLost is set when the call that carried message fails.
	mayBeLost bool
}

const noCommand = -1

func (b *batch) countBytes() int { return len(b.message.GetEntries()[0].GetData()) }

// proposer turns a member's proposals into log entries, at most once each.
//
// Each batch is addressed to one term. Only the leader of that term appends it, only
// once, and never after a later batch of this proposer, so it may be sent any number
// of times. Once such a later batch or an entry of a later term is applied without
// it, it can never commit, and its proposals are free to join a new batch.
type proposer struct {
	queue []*proposal
	// batches is those in flight, in the order of their sequence numbers and so of their terms.
	batches         []*batch
	pipeline        pipeline
	lastSequence    uint64
	leaderlessTicks int
}

func (p *proposer) isIdle() bool { return len(p.batches)+len(p.queue) == 0 }

func (r *replica) enqueueProposalLocked(submitted *proposal) {
	r.proposer.queue = append(r.proposer.queue, submitted)
	r.sendBatchesLocked()
	r.processReadyLocked()
}

// sendBatchesLocked sends as much of the queue as the pipeline admits.
func (r *replica) sendBatchesLocked() {
	p := &r.proposer
	for len(p.queue) > 0 && r.leaderID != 0 && r.admitOperationLocked(&p.pipeline, hasUrgentProposal(p.queue), r.sendBatchesLocked) {
		next, commands := p.takeBatch()
		if len(next.proposals) == 0 {
			return
		}
		p.lastSequence++
		next.id = batchID{proposer: r.nonce, sequence: p.lastSequence}
		next.message = &raftpb.Message{
			Type: raftpb.MsgProp.Enum(), To: new(r.leaderID), Term: new(r.storage.log.term),
			Entries: []*raftpb.Entry{{Data: encodeBatch(next.id, commands)}},
		}
		if hasUrgentProposal(next.proposals) {
			next.message.Context = urgentContext
		}
		p.batches = append(p.batches, next)
		p.pipeline.startOperation(next.countBytes(), isUrgentMessage(next.message))
		r.transmitBatchLocked(next)
	}
}

// takeBatch moves the first proposals of the queue into a batch. A SharedCommand is encoded only
// here, so its entry follows everything that was committed before any of its callers arrived.
func (p *proposer) takeBatch() (taken *batch, commands [][]byte) {
	taken = new(batch)
	sharedIndexes := map[*SharedCommand]int{}
	for size := 0; len(p.queue) > 0 && (size == 0 || size+len(p.queue[0].command) <= maxBatchBytes); p.queue = p.queue[1:] {
		next := p.queue[0]
		if next.isAbandoned.Load() {
			continue
		}
		command, commandIndex := next.command, noCommand
		if index, isEncoded := sharedIndexes[next.shared]; isEncoded {
			commandIndex = index
		} else if next.shared != nil {
			command, sharedIndexes[next.shared] = next.shared.Encode(), len(commands)
		}
		if command != nil {
			commandIndex, commands, size = len(commands), append(commands, command), size+len(command)
		}
		taken.proposals, taken.commandIndexes = append(taken.proposals, next), append(taken.commandIndexes, commandIndex)
	}
	return taken, commands
}

func (r *replica) transmitBatchLocked(sent *batch) {
	sent.mayBeLost = false
	if sent.message.GetTo() == r.node.id {
		r.acceptBatchLocked(sent.message)
	} else {
		r.sendLocked(sent.message)
	}
}

func (r *replica) tickProposerLocked() {
	p := &r.proposer
	p.queue = slices.DeleteFunc(p.queue, func(queued *proposal) bool { return queued.isAbandoned.Load() })
	for _, sent := range p.batches {
		if sent.mayBeLost && sent.message.GetTo() == r.leaderID {
			r.transmitBatchLocked(sent)
		}
	}
	if p.leaderlessTicks++; r.leaderID != 0 {
		p.leaderlessTicks = 0
	} else if p.leaderlessTicks > maxLeaderlessTicks && !p.isIdle() {
		p.failProposals(r.node.newUnavailableError("no leader is reachable"))
	}
}

// observeFailedCall marks the batches that were among the messages of a failed call.
func (p *proposer) observeFailedCall(messages []*raftpb.Message) {
	for _, sent := range p.batches {
		sent.mayBeLost = sent.mayBeLost || slices.Contains(messages, sent.message)
	}
}

// findProposal returns the first proposal of a command in the batch id, or nil unless that batch is in flight.
func (p *proposer) findProposal(id batchID, commandIndex int) *proposal {
	for _, sent := range p.batches {
		if sent.id == id {
			return sent.proposals[slices.Index(sent.commandIndexes, commandIndex)]
		}
	}
	return nil
}

// observeEntry settles the batches in flight whose outcome the applied entry decides.
func (p *proposer) observeEntry(term uint64, id batchID, results []any) {
	var overtaken []*proposal
	for ; len(p.batches) > 0; p.batches = slices.Delete(p.batches, 0, 1) {
		oldest := p.batches[0]
		isOvertaken := term > oldest.message.GetTerm() || id.proposer == oldest.id.proposer && id.sequence > oldest.id.sequence
		if oldest.id != id && !isOvertaken {
			break
		}
		if oldest.id == id {
			oldest.deliverResults(results)
		} else {
			overtaken = append(overtaken, oldest.proposals...)
		}
		p.pipeline.endOperation(oldest.countBytes(), isUrgentMessage(oldest.message))
	}
	p.queue = slices.Insert(p.queue, 0, overtaken...)
}

func (b *batch) deliverResults(results []any) {
	for index, applied := range b.proposals {
		var result any
		if commandIndex := b.commandIndexes[index]; commandIndex != noCommand {
			result = results[commandIndex]
		}
		applied.outcome <- outcome{result: result}
	}
}

func (p *proposer) failProposals(err error) {
	for _, sent := range p.batches {
		p.queue = append(p.queue, sent.proposals...)
		p.pipeline.endOperation(sent.countBytes(), isUrgentMessage(sent.message))
	}
	for _, failed := range p.queue {
		failed.outcome <- outcome{err: err}
	}
	p.batches, p.queue = nil, nil
}
