package catalog

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// retryInterval separates the retries of background calls that the leader refused.
const retryInterval = time.Second

// Storage is a worker's extents, as the catalog manages them. It must be safe for concurrent
// use. A Session never runs two of the methods that change a copy concurrently for one extent.
type Storage interface {
	// ListCopies returns every copy with any data on this worker, the quarantined ones included, by ascending extent.
	ListCopies() []snapshot.ExtentIdentity
	// SealExtent declares that batches, which is not empty, is the whole of its extent. It returns an error
	// unless the local copy has their token, and holds all of them durably and without known damage.
	// It is called for every sealed extent at every start, so it must be quick and idempotent.
	// retracted is Assignment.Retracted. It is called again when that changes.
	SealExtent(batches snapshot.BatchRange, retracted []snapshot.Span) error
	// CompareExtent reads the local copy of an assignment with a Comparison, and seals it under the assignment's
	// token if its digest is the expected one. It fails with errcode.ShardUnavailable if the copy is incomplete.
	CompareExtent(context.Context, *Assignment) (*DigestReport, error)
	// VerifyExtent reads the sealed local copy of batches from the disk, past all caches. It fails
	// with errcode.ShardUnavailable if the copy is incomplete or damaged.
	VerifyExtent(ctx context.Context, batches snapshot.BatchRange) error
	// FetchExtent makes the local copy complete, sealed and durable from the assignment's sources, any of
	// which may be down or incomplete. It succeeds without them if the local copy is complete.
	// If it fails, the batches that were readable must remain so.
	FetchExtent(context.Context, *Assignment) error
	// DeleteCopy deletes the local copy with identity, if there is one.
	DeleteCopy(identity snapshot.ExtentIdentity) error
	// GetHealth returns the content of the next heartbeat. It must not block.
	GetHealth() Health
}

// Session is one worker process's membership in the cluster. It is safe for concurrent use.
type Session struct {
	// OnEviction, if set before Run, gets the errcode.Conflict of Run at once. Run itself first waits for Storage, whose disk may be hung.
	OnEviction func(error)

	client     *Client
	storage    Storage
	reconciler *reconciler
	// registration has a nonzero ClusterID.
	registration Registration
	incarnation  atomic.Pointer[Incarnation]
}

// Register takes a new incarnation, which seals every open extent that the worker writes or holds.
// A directory of another cluster is errcode.Conflict. The caller must store GetClusterID durably
// before it accepts any data, and then call Run.
func (c *Client) Register(ctx context.Context, registration Registration, storage Storage) (*Session, error) {
	registration.ProcessID = NewRequestID()
	session := &Session{client: c, storage: storage, registration: registration}
	session.reconciler = newReconciler(session)
	reply, err := session.registerWhenReachable(ctx)
	if err != nil {
		return nil, err
	}
	session.registration.ClusterID, session.registration.WasEvicted = reply.ClusterID, false
	return session, nil
}

// registerWhenReachable retries while the leader cannot call the worker, which may be a lost message as well as a wrong address.
func (s *Session) registerWhenReachable(ctx context.Context) (*RegisterReply, error) {
	const minDelay, maxDelay = 100 * time.Millisecond, 5 * time.Second
	for delay := minDelay; ; delay = min(2*delay, maxDelay) {
		reply, err := s.register(ctx)
		if errcode.Get(err) != errcode.ShardUnavailable {
			return reply, err
		}
		if s.client.OnUnreachable != nil {
			s.client.OnUnreachable(err)
		}
		if clock.Sleep(ctx, delay) != nil {
			return nil, err
		}
	}
}

func (s *Session) register(ctx context.Context) (*RegisterReply, error) {
	request := &RegisterRequest{RequestID: NewRequestID(), Registration: s.registration}
	request.MaxRevision, request.Generation = s.reconciler.getLatestRevision(), s.client.leader.GetGeneration().Number
	request.LastObservation = s.client.tracker.contact.getStoredObservation()
	if previous := s.incarnation.Load(); previous != nil {
		request.MaxRevision = max(request.MaxRevision, previous.Revision)
	}
	if copies := s.storage.ListCopies(); len(copies) > 0 {
		request.MaxExtent = copies[len(copies)-1].Extent
	}
	reply, err := RegisterProcedure.Call(ctx, s.client.leader, request)
	if err != nil {
		return nil, err
	}
	list := &CoordinatorList{ClusterID: reply.ClusterID, Epoch: reply.AddressEpoch, Peers: reply.Coordinators, Former: reply.FormerCoordinators}
	s.client.observeRegistration(s.registration.ProcessID, list)
	s.client.observeGeneration(leader.Generation{ClusterID: uint64(reply.ClusterID), Number: reply.Generation})
	s.incarnation.Store(&reply.Incarnation)
	return reply, nil
}

// GetWorkerID returns the worker's index in the roster.
func (s *Session) GetWorkerID() snapshot.WorkerID { return s.incarnation.Load().Worker }

// GetClusterID returns the ID that the worker must present at its next start.
func (s *Session) GetClusterID() ClusterID { return s.registration.ClusterID }

// OpenExtent returns a new extent on two workers. It fails with errcode.NotFound if the table was dropped or
// has another definition, and with errcode.ShardUnavailable if two workers are not available.
func (s *Session) OpenExtent(ctx context.Context, options ExtentOptions) (*OpenReply, error) {
	request := &OpenRequest{RequestID: NewRequestID(), Incarnation: *s.incarnation.Load(), Options: options}
	return OpenExtentProcedure.Call(ctx, s.client.leader, request)
}

// SealExtent ends an extent and returns its final batch count, which settles a commit with an
// unknown result. The count is 0 if the catalog no longer has the extent.
func (s *Session) SealExtent(ctx context.Context, extent snapshot.ExtentID) (snapshot.Sequence, error) {
	batchCount, err := SealExtentProcedure.Call(ctx, s.client.leader, &extent)
	if err != nil {
		return 0, err
	}
	return *batchCount, nil
}

// Commit commits a group that is durable on both replicas. It is idempotent.
// After an error the group may be committed, now or later, until the extent is sealed.
func (s *Session) Commit(ctx context.Context, group *Group) (*CommitReply, error) {
	return CommitProcedure.Call(ctx, s.client.leader, group)
}

// CheckBatches returns the check results that a commit of group would get, without a write.
// New is a prediction; Duplicate is final. It fails with errcode.NotFound if the table was dropped or has another definition.
func (s *Session) CheckBatches(ctx context.Context, table schema.TableID, group *Group) ([]IdentityCheckResult, error) {
	results, err := CheckBatchesProcedure.Call(ctx, s.client.leader, &CheckRequest{Table: table, Group: group})
	if err != nil {
		return nil, err
	}
	return *results, nil
}

// ReportDamage starts the repair of the local copy of extent, which is corrupt or
// lacks committed batches. It does not block.
func (s *Session) ReportDamage(extent snapshot.ExtentID) { s.reconciler.addDamage(extent) }

// Run sends heartbeats, and seals, fetches and deletes extents as the catalog assigns them.
// It returns nil when ctx ends, and errcode.Conflict if another process took the worker's name, or the catalog refuses its directory.
func (s *Session) Run(ctx context.Context) error {
	group, groupContext := panics.NewErrorGroupWithContext(ctx)
	group.Go(func() error { return s.sendHeartbeats(groupContext) })
	group.Go(func() error { return s.reconciler.run(groupContext) })
	err := group.Wait()
	if errcode.Get(err) == errcode.Panicked {
		panics.Exit(err) // The reconciler decides which copies to delete.
	}
	if ctx.Err() == nil {
		return err
	}
	return nil
}

func (s *Session) sendHeartbeats(ctx context.Context) error {
	for {
		interval, err := s.sendHeartbeat(ctx)
		if errcode.Get(err) == errcode.Conflict {
			if s.OnEviction != nil {
				s.OnEviction(err)
			}
			return err
		}
		if err := clock.Sleep(ctx, interval); err != nil {
			return err
		}
	}
}

// sendHeartbeat returns the delay before the next heartbeat, after an error too.
func (s *Session) sendHeartbeat(ctx context.Context) (time.Duration, error) {
	request := &HeartbeatRequest{Incarnation: *s.incarnation.Load(), Health: s.storage.GetHealth(), Generation: s.client.leader.GetGeneration().Number}
	request.IsUnverified = Revision(s.reconciler.verifiedRevision.Load()) < request.Incarnation.Revision
	request.LastChange = s.reconciler.getLastChange()
	request.Position = s.client.GetObservation().Position
	s.client.tracker.contact.observeHeartbeat()
	reply, err := HeartbeatProcedure.Call(ctx, s.client.leader, request)
	if err != nil {
		return retryInterval, err
	}
	switch self, successor := s.registration.Peer, reply.Successor; {
	case successor == nil:
		s.client.tracker.contact.observeReply(reply)
		s.client.observeSchemaRevision(reply.SchemaRevision)
		s.reconciler.observeChanges(reply.AssignmentRevision, reply.HasChanges)
	case successor.Name == self.Name && successor.Address != self.Address:
		err = errcode.New(errcode.Conflict, "another process registered as worker %q at %s", self.Name, successor.Address)
	default:
		// The catalog was recovered or rolled back, or applied a delayed registration of a dead process at this address.
		_, err = s.register(ctx)
	}
	return time.Duration(reply.IntervalMilliseconds) * time.Millisecond, err
}
