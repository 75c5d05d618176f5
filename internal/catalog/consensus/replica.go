package consensus

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/wakeup"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/rpc"
)

// A follower starts an election 0.7 to 1.4 s after the last heartbeat. Ticks that a
// starved process misses are dropped, and no disk write delays a heartbeat.
const (
	tickInterval   = 50 * time.Millisecond
	heartbeatTicks = 2
	electionTicks  = 14
)

// Flow control keeps a follower that catches up from delaying heartbeats on the leader's link.
const (
	maxMessageBytes     = 32 << 10
	maxInflightBytes    = 64 << 10
	maxInflightMessages = 2 * maxPipelineDepth
)

// replica is one period in which a member takes part in Raft. Its fields are
// guarded by Node.mu; its goroutines do the network and disk I/O without it.
type replica struct {
	node    *Node
	storage *storage
	raft    *raft.RawNode
	// nonce tells this replica's batches and vote requests from those of earlier processes.
	nonce uint64
	// addressDigest identifies the addressTable. A change of the table stops the replica.
	addressDigest uint64
	leaderID      uint64
	voteRequests  map[uint64]*raftpb.Message // the latest from each candidate
	// noCampaignTicks is the remaining time in which a member that has resigned requests no pre-votes.
	noCampaignTicks int

	proposer     proposer
	sequencer    sequencer
	logWriter    logWriter
	checkpointer checkpointer
	lagTracker   lagTracker
	durability   durabilityTracker
	senders      map[uint64]*sender

	stop  context.CancelCauseFunc
	tasks panics.WaitGroup
}

// runReplica takes part in Raft until ctx ends or the replica stops itself, and
// returns the cause. Unless that is a disk error, the log is then durable.
func (n *Node) runReplica(ctx context.Context, hasResigned bool) error {
	r, err := newReplica(n)
	if err != nil {
		return err
	}
	if hasResigned {
		r.noCampaignTicks = int(resignationDelay / tickInterval)
	}
	ctx, r.stop = context.WithCancelCause(ctx)
	n.withLock(func() {
		n.replica, r.addressDigest = r, n.addresses.Load().digest
		if n.checkGenerationLocked(r.storage.log.identity) != nil {
			r.stopLocked(errSuperseded)
		} else if n.needsRecovery {
			r.stopLocked(errAddressesChanged)
		}
		// Pre-vote makes this harmless if there is a leader, and it saves an election timeout if there is none.
		_ = r.raft.Campaign()
		r.processReadyLocked()
	})
	r.tasks.Go(func() { r.runLogWriter(ctx) })
	r.tasks.Go(func() { r.runScrubber(ctx) })
	for _, id := range slices.Sorted(maps.Keys(r.senders)) {
		r.tasks.Go(func() { r.runSender(ctx, r.senders[id]) })
	}
	for clock.Sleep(ctx, tickInterval) == nil {
		r.withLockIfRunning(r.tickLocked)
	}
	n.withLock(func() { r.stopLocked(context.Cause(ctx)) })
	r.tasks.Wait()
	// The log is written after a failed checkpoint too, or the member could not resume without the restart rule.
	flushErr := r.flushLog()
	return cmp.Or(r.checkpointer.err, flushErr, context.Cause(ctx))
}

func newReplica(n *Node) (*replica, error) {
	s := n.storage
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID: n.id, Storage: raftStorage{log: &s.log, commitIndex: s.applied.Index}, Applied: s.applied.Index,
		HeartbeatTick: heartbeatTicks, ElectionTick: electionTicks, PreVote: true, CheckQuorum: true, AsyncStorageWrites: true,
		MaxSizePerMsg: maxMessageBytes, MaxInflightBytes: maxInflightBytes, MaxInflightMsgs: maxInflightMessages,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	r := &replica{
		node: n, storage: s, raft: rawNode, nonce: DrawNonce(), voteRequests: map[uint64]*raftpb.Message{},
		sequencer: newSequencer(), logWriter: logWriter{wakeups: wakeup.NewSignal()}, senders: map[uint64]*sender{},
		lagTracker: newLagTracker(), tasks: panics.WaitGroup{OnPanic: panics.Exit},
	}
	for index := range n.getMembers() {
		if id := uint64(index + 1); id != n.id {
			r.senders[id] = &sender{id: id, wakeups: wakeup.NewSignal()}
		}
	}
	return r, err
}

// withLockIfRunning runs action under the mutex unless the replica has stopped, then processes Raft's output.
func (r *replica) withLockIfRunning(action func()) {
	r.node.withLock(func() {
		if r.node.replica == r {
			action()
			r.processReadyLocked()
		}
	})
}

func (r *replica) stopLocked(cause error) {
	if r.node.replica == r {
		r.node.replica = nil
		r.node.publishWaitingLocked(cause)
		r.proposer.failProposals(r.node.newUnavailableError(cause.Error()))
		r.stop(cause)
	}
}

// useStateLocked calls use, which reads the state, and reports whether it returned.
// A failed read can abort use in the middle of a command, so it stops the replica.
func (r *replica) useStateLocked(use func()) bool {
	readFailure := kv.CatchReadFailure(use)
	if readFailure != nil {
		r.stopLocked(wrapDiskError(readFailure))
	}
	return readFailure == nil
}

func (r *replica) tickLocked() {
	r.noCampaignTicks = max(r.noCampaignTicks-1, 0)
	r.raft.Tick()
	r.tickProposerLocked()
	r.tickLagTrackerLocked()
	r.tickLogWriterLocked()
	if failure := r.storage.getFailure(); failure != nil {
		r.stopLocked(failure)
	}
}

// processReadyLocked dispatches all of Raft's output. Afterwards storage.log holds Raft's whole log.
func (r *replica) processReadyLocked() {
	for r.node.replica == r && r.raft.HasReady() {
		ready := r.raft.Ready()
		if ready.SoftState != nil {
			r.leaderID = ready.Lead
		}
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				r.enqueueWriteLocked(message)
			case raft.LocalApplyThread:
				if !r.useStateLocked(func() { r.applyEntriesLocked(message.GetEntries()) }) {
					return
				}
				r.routeMessagesLocked(message.GetResponses())
			default:
				r.sendLocked(message)
			}
		}
		r.sendBatchesLocked()
		r.publishStatusLocked()
	}
}

// routeMessagesLocked delivers the responses that waited for a write or for an apply.
func (r *replica) routeMessagesLocked(messages []*raftpb.Message) {
	for _, message := range messages {
		if message.GetTo() == r.node.id {
			_ = r.raft.Step(message) // Raft accepts its own messages
		} else {
			r.sendLocked(message)
		}
	}
}

// applyEntry applies a committed entry, whose decoded data is content, to state. It calls onApplied after each command.
func applyEntry(stateMachine StateMachine, state kv.Writer, entry *raftpb.Entry, content entryContent, onApplied func(index int, result any)) {
	stateMachine.BeginEntry(entry.GetTerm(), entry.GetIndex(), content.batch.proposer)
	if content.generation != 0 {
		stateMachine.StartGeneration(state, content.generation)
	}
	for index, command := range content.commands {
		onApplied(index, stateMachine.Apply(state, command))
	}
}

// decodeCommittedEntry panics on a malformed entry, because skipping it would make the members diverge.
func decodeCommittedEntry(entry *raftpb.Entry) entryContent {
	content, err := decodeEntry(entry.GetData())
	if err != nil {
		panic(fmt.Sprintf("apply committed entry %d: %v", entry.GetIndex(), err))
	}
	return content
}

func (r *replica) applyEntriesLocked(entries []*raftpb.Entry) {
	s := r.storage
	for _, entry := range entries {
		content := decodeCommittedEntry(entry)
		results := make([]any, len(content.commands))
		applyEntry(r.node.config.StateMachine, s.state, entry, content, func(index int, result any) {
			results[index] = result
			if own := r.proposer.findProposal(content.batch, index); own != nil && own.onApplied != nil {
				own.onApplied(s)
			}
		})
		s.applied = position{Term: entry.GetTerm(), Index: entry.GetIndex()}
		r.checkpointer.pendingBytes += len(entry.GetData())
		r.proposer.observeEntry(entry.GetTerm(), content.batch, results)
	}
	r.node.highWaterMark.advanceTo(s)
	r.maybeStartCheckpointLocked()
}

func (r *replica) publishStatusLocked() {
	s := r.storage
	status := Status{
		Role: Follower, ClusterID: s.log.identity.ClusterID, Leader: r.node.getMembers().getPeer(r.leaderID),
		Generation: s.log.identity.Generation, Term: s.log.term, AppliedIndex: s.applied.Index, IsLagging: r.isLaggingLocked(),
	}
	if r.leaderID == r.node.id {
		status.Role = Leader
	} else if r.logWriter.writingTicks >= maxWritingTicks {
		status.Role, status.Reason, status.DiskFaultTime, status.Leader = Recovering, errStalledDisk.Error(), time.Now(), rpc.Peer{}
	}
	r.node.publishStatusLocked(status)
}
