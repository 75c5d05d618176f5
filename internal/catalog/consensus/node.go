package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/rpc"
)

// proposalTimeout bounds Propose, so that a client moves on to another member.
const proposalTimeout = 5 * time.Second

// Node is one member. Its methods are safe for concurrent use.
type Node struct {
	config        Config
	id            uint64
	directoryLock io.Closer
	stop          context.CancelCauseFunc
	stopped       chan error
	status        atomic.Pointer[Status]
	// registered is closed by Register.
	registered chan struct{}
	// configuredMembers is Config.Members. Calls go to the members of addresses.
	configuredMembers membership
	// addresses is replaced under both addressSemaphore, which also covers the write of its file, and mu.
	addresses        atomic.Pointer[addressState]
	addressSemaphore *semaphore.Weighted
	// arrivalOrders is indexed by the ID of the sender.
	arrivalOrders [maxMembers + 1]arrivalOrder

	// mu also serializes Raft and the state machine. It is never held across an RPC or a disk write.
	mu *stateLock
	// storage is nil while the directory is closed. Only run replaces it.
	storage *storage
	// replica is nil unless the member takes part in Raft.
	replica *replica
	// adoption is a request that run has not started yet, and interrupt ends run's current step.
	adoption  *adoption
	interrupt context.CancelFunc
	// needsRecovery voids every proof of the restart rule that began before it was set. run clears it.
	needsRecovery bool
	// newestGenerations holds, by cluster ID, the highest generation that has replaced this member's.
	newestGenerations map[uint64]uint64
	// removedCallers is report.RemovedCallers.
	removedCallers map[string]string
	lastHeartbeat  leaderHeartbeat
	highWaterMark  highWaterMark
	scrubCursor    scrubCursor
}

// Open starts a member, whatever its directory holds. It does not wait for other members.
func Open(config Config) (*Node, error) {
	members, err := newMembership(config.Members)
	if err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.CheckpointEntries = cmp.Or(config.CheckpointEntries, defaultCheckpointEntries)
	config.RetainedEntries = cmp.Or(config.RetainedEntries, defaultRetainedEntries)
	config.Stalls = cmp.Or(config.Stalls, new(vfs.StallMonitor))
	config.FS = config.Stalls.MonitorCalls(config.FS)
	n := &Node{config: config, mu: newStateLock(), id: members.findID(config.Name), stopped: make(chan error, 1), interrupt: func() {}}
	n.registered = make(chan struct{})
	n.configuredMembers, n.addressSemaphore = members, semaphore.NewWeighted(1)
	n.addresses.Store(n.newAddressState(addressTable{}))
	n.scrubCursor.startTime = time.Now().Add(firstScrubDelay)
	n.newestGenerations, n.removedCallers = map[uint64]uint64{}, map[string]string{}
	if n.id == 0 {
		return nil, errcode.New(errcode.InvalidInput, "member name %q is not among the members %q", config.Name, members.listNames())
	}
	if err := config.FS.MakeDirectory(config.Directory); err != nil {
		return nil, fmt.Errorf("create consensus directory: %w", err)
	}
	if n.directoryLock, err = config.FS.Lock(config.Directory); err != nil {
		return nil, fmt.Errorf("lock consensus directory: %w", err)
	}
	openErr := n.attachStorage()
	if openErr != nil {
		if !isDiskFault(openErr) {
			return nil, errors.Join(openErr, n.directoryLock.Close())
		}
		n.withLock(func() { n.publishWaitingLocked(openErr) })
	}
	var ctx context.Context
	ctx, n.stop = context.WithCancelCause(context.Background())
	panics.Go(panics.Exit, func() {
		// The detector outlasts ctx, because it ends the hung reads that run waits for.
		detectorContext, stopDetector := context.WithCancel(context.Background())
		detector := panics.WaitGroup{OnPanic: panics.Exit}
		detector.Go(func() { n.detectHungCalls(detectorContext) })
		runErr := n.run(ctx, openErr)
		stopDetector()
		detector.Wait()
		// The semaphore is never released, so that no handler writes to the directory after it is unlocked.
		acquireErr := n.addressSemaphore.Acquire(context.WithoutCancel(ctx), 1)
		n.stopped <- errors.Join(runErr, acquireErr, n.directoryLock.Close())
		close(n.stopped)
	})
	return n, nil
}

// isDiskFault reports whether waiting, or a copy from another member, can resolve err. An exit would only repeat it.
func isDiskFault(err error) bool {
	return isCorruption(err) || errors.Is(err, kv.ErrUnreadable) || kv.IsDeviceError(err) ||
		errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// Register adds the member's handlers to mux.
func (n *Node) Register(mux *rpc.Mux) {
	mux.Handle(methodDeliver, n.serveDeliver)
	reportProcedure.Handle(mux, n.serveReport)
	adoptProcedure.Handle(mux, n.serveAdopt)
	checkAddressesProcedure.Handle(mux, n.serveCheckAddresses)
	fenceProcedure.Handle(mux, n.serveFence)
	exchangeAddressesProcedure.Handle(mux, n.serveExchangeAddresses)
	openTransferProcedure.Handle(mux, n.serveOpenTransfer)
	readTransferProcedure.Handle(mux, n.serveReadTransfer)
	close(n.registered)
}

// Propose commits command, and returns the result of StateMachine.Apply on this
// member. It applies command at most once. After errcode.CatalogUnavailable or
// the end of ctx, command may have been applied, or may be applied later.
func (n *Node) Propose(ctx context.Context, command []byte) (any, error) {
	return n.submitCommand(ctx, &proposal{command: command})
}

// ProposeUrgently is Propose for a command that a query waits for. Neither the leader's limit on replication
// rounds nor an ordinary command delays it. With up to three members, it takes one round trip on a follower too.
func (n *Node) ProposeUrgently(ctx context.Context, command []byte) (any, error) {
	return n.submitCommand(ctx, &proposal{command: command, isUrgent: true})
}

// SharedCommand is a small command whose result serves any number of callers.
type SharedCommand struct {
	// Encode returns the command, which must not be empty. It must not block, nor call the Node.
	Encode func() []byte
}

// ProposeShared is ProposeUrgently, except that concurrent calls with the same command may get the result of one
// application. That command is encoded after the start of each of them, and follows all that were committed before.
func (n *Node) ProposeShared(ctx context.Context, command *SharedCommand) (any, error) {
	return n.submitProposal(ctx, &proposal{shared: command, isUrgent: true})
}

func (n *Node) submitCommand(ctx context.Context, submitted *proposal) (any, error) {
	switch command := submitted.command; {
	case len(command) == 0:
		return nil, errcode.New(errcode.InvalidInput, "command is empty")
	case len(command) > MaxCommandBytes:
		return nil, errcode.New(errcode.TooLarge, "catalog command has %d bytes, the limit is %d", len(command), MaxCommandBytes)
	}
	return n.submitProposal(ctx, submitted)
}

// WaitForBarrier returns once this member has applied every command that was
// committed before the call, so that a View after it is linearizable.
func (n *Node) WaitForBarrier(ctx context.Context) error {
	_, err := n.submitProposal(ctx, new(proposal))
	return err
}

// WaitForUrgentBarrier is WaitForBarrier with the priority of ProposeUrgently.
func (n *Node) WaitForUrgentBarrier(ctx context.Context) error {
	_, err := n.submitProposal(ctx, &proposal{isUrgent: true})
	return err
}

func (n *Node) submitProposal(ctx context.Context, submitted *proposal) (any, error) {
	submitted.outcome = make(chan outcome, 1)
	if err := n.withReplicaContext(ctx, func(r *replica) { r.enqueueProposalLocked(submitted) }); err != nil {
		return nil, err
	}
	defer submitted.isAbandoned.Store(true)
	timeout := time.NewTimer(proposalTimeout)
	defer timeout.Stop()
	select {
	case outcome := <-submitted.outcome:
		return outcome.result, outcome.err
	case <-timeout.C:
		return nil, n.newUnavailableError(fmt.Sprintf("no commit within %v", proposalTimeout))
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// View calls read with this member's applied state, while no StateMachine method
// runs. It fails with errcode.CatalogUnavailable on an Empty or a Recovering member,
// and if a disk error aborts read. The state can lag behind the cluster's; see WaitForBarrier.
// It has every command that this process has applied before, unless Recover has dropped that.
func (n *Node) View(read func(state kv.Reader)) error {
	var viewErr error
	err := n.withReplica(func(r *replica) {
		if !n.highWaterMark.isReachedBy(r.storage) {
			viewErr = n.newUnavailableError("it is applying its log again")
		} else if !r.useStateLocked(func() { read(r.storage.state) }) {
			viewErr = n.newUnavailableError("a read of its state has failed")
		}
	})
	return cmp.Or(err, viewErr)
}

// GetStatus returns the member's status. It is cheap, and may be called from anywhere.
func (n *Node) GetStatus() Status { return n.applyHungCall(*n.status.Load()) }

// GetStateBytes returns the size of the checkpoint on disk, or 0 while the directory is closed or the disk hangs.
func (n *Node) GetStateBytes() uint64 {
	if !n.mu.lockUnlessHung(context.Background()) {
		return 0
	}
	defer n.mu.Unlock()
	if n.storage == nil {
		return 0
	}
	return n.storage.store.GetDiskBytes()
}

// Close stops the member.
func (n *Node) Close() error {
	n.stop(errors.New("the member is shutting down"))
	return <-n.stopped
}

func (n *Node) withLock(action func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	action()
}

// withReplica runs action under the mutex, if the member takes part in Raft. It does not wait for the mutex while the disk hangs.
func (n *Node) withReplica(action func(*replica)) error {
	return n.withReplicaContext(context.Background(), action)
}

func (n *Node) withReplicaContext(ctx context.Context, action func(*replica)) error {
	if !n.mu.lockUnlessHung(ctx) {
		return cmp.Or(ctx.Err(), n.newWaitingError())
	}
	defer n.mu.Unlock()
	if n.replica == nil {
		return n.newWaitingError()
	}
	action(n.replica)
	return nil
}

func (n *Node) newWaitingError() error {
	status := n.GetStatus()
	return n.newUnavailableError(fmt.Sprintf("it is %s: %s", status.Role, status.Reason))
}

func (n *Node) newUnavailableError(cause string) error {
	return errcode.New(errcode.CatalogUnavailable, "coordinator %s is unavailable: %s", n.config.Name, cause)
}

// publishWaitingLocked publishes the status of a member without a replica.
func (n *Node) publishWaitingLocked(cause error) {
	status := Status{Role: Recovering, Reason: cause.Error()}
	if n.storage == nil || errors.Is(cause, errStalledDisk) {
		status.DiskFaultTime = time.Now()
	}
	if s := n.storage; s != nil {
		status.ClusterID, status.Term, status.AppliedIndex = s.log.identity.ClusterID, s.log.term, s.applied.Index
		status.Generation = s.log.identity.Generation
		if status.ClusterID == 0 {
			status.Role = Empty
		}
	}
	n.publishStatusLocked(status)
}

func (n *Node) publishStatusLocked(status Status) {
	previous := n.status.Load()
	if previous != nil && status.Role == Recovering && !previous.DiskFaultTime.IsZero() {
		status.DiskFaultTime = previous.DiskFaultTime
	}
	n.status.Store(&status)
	if previous == nil || previous.Role != status.Role || previous.Leader != status.Leader || previous.Reason != status.Reason {
		n.config.Logger.Info("consensus status",
			"role", status.Role, "leader", status.Leader.Name, "term", status.Term, "reason", status.Reason)
	}
}
