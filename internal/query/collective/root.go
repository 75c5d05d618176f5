package collective

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// Health is what a query knows of the workers when it starts. It selects replicas and roles, and cannot change an answer.
type Health struct {
	// Avoided lists the workers that are down or were recently slow. Down lists only the former.
	Avoided, Down []snapshot.WorkerID
	// IsBackground leaves the cores of every node to other queries first.
	IsBackground bool
	// IsProfiled makes each round return a Stats.Profile.
	IsProfiled bool
	// IsDominant is that of cpu.Job.
	IsDominant bool
	// Concurrency is a lower bound on the queries in the cluster. With many drivers, each runs only a few of them.
	Concurrency int
}

// Root runs the rounds of one query. It is safe for concurrent use.
type Root struct {
	// minConcurrency is Health.Concurrency.
	minConcurrency int

	node      *Node
	directory *Directory
	session   *Session
	epochs    *epochCounter
	deadline  time.Time
	zoneCheck sync.Once

	mu struct {
		sync.Mutex
		// down is sorted, and grows with the zones that the root finds silent.
		down []snapshot.WorkerID
		// avoided grows with the suspects of each round.
		avoided []snapshot.WorkerID
		// suspicionCounts has the number of rounds that suspected each avoided worker. Health.Avoided counts as one round.
		suspicionCounts map[snapshot.WorkerID]int
		// isolated holds the extents that get tasks of their own.
		isolated map[snapshot.ExtentID]bool
		// assignedTasks is the latest assignment, of assignedParts. It is nil after a change of avoided or isolated that requires a new one.
		assignedParts []Part
		assignedTasks []task
		// maxResultBytes is the size of the largest round's results.
		maxResultBytes int64
		// callers lists the root and its delegates. hasOtherCallers states that some round has let other workers make calls too.
		callers         []snapshot.WorkerID
		hasOtherCallers bool
	}
}

// StartQuery makes the node the root of a query until Root.Close. Rounds fail at deadline unless it is zero.
// Other nodes fetch directory from this node's cache; see PutDirectory.
func (n *Node) StartQuery(directory *Directory, health Health, deadline time.Time) *Root {
	query := n.queries.start()
	query.IsBackground, query.IsProfiled, query.IsDominant = health.IsBackground, health.IsProfiled, health.IsDominant
	root := &Root{node: n, directory: directory, deadline: deadline, minConcurrency: health.Concurrency, session: n.sessions.open(query, finishedQueries{})}
	root.epochs = newEpochCounter()
	root.mu.suspicionCounts, root.mu.isolated = map[snapshot.WorkerID]int{}, map[snapshot.ExtentID]bool{}
	root.mu.down = computeUnion(nil, health.Down)
	root.addSuspectsLocked(health.Avoided)
	return root
}

// NewReservation returns an empty reservation for the root's own work on the query.
func (r *Root) NewReservation(purpose string) *memory.Reservation {
	return r.session.memory.NewSibling(purpose)
}

// Close ends the query. Other nodes learn of it with this node's next query, or by a timeout.
func (r *Root) Close() {
	r.node.queries.finish(r.session.id)
	r.node.sessions.release(r.session)
}

// Reduce applies operation to parts, and returns partial results that cover each
// part exactly once. isNarrow selects the tree for large requests or results.
// parts must not change during the query. The memory.Reservation of ctx grows by the results.
func (r *Root) Reduce(ctx context.Context, parts []Part, operation []byte, isNarrow bool) ([][]byte, Stats, error) {
	return r.reduce(ctx, parts, envelope{operation: operation, isNarrow: isNarrow})
}

// ReduceWithDuplicates is Reduce for a round whose messages are small enough to send twice. It follows Config.DuplicateMode while the cluster is idle.
func (r *Root) ReduceWithDuplicates(ctx context.Context, parts []Part, operation []byte, isNarrow bool) ([][]byte, Stats, error) {
	return r.reduce(ctx, parts, envelope{operation: operation, isNarrow: isNarrow, duplicateMode: r.node.config.DuplicateMode})
}

func (r *Root) reduce(ctx context.Context, parts []Part, shared envelope) ([][]byte, Stats, error) {
	return r.runRound(ctx, parts, [][]byte{shared.operation}, shared, func(p *parent, tasks []task) []child {
		return p.planTree(tasks, 0)
	})
}

// Exchange applies each of operations to parts in a grid column of its own, with
// verifierCount verifiers each, and returns one finalized result per operation.
func (r *Root) Exchange(ctx context.Context, parts []Part, operations [][]byte, verifierCount int) ([][]byte, Stats, error) {
	return r.exchange(ctx, parts, operations, verifierCount, NoDuplicates)
}

// ExchangeWithDuplicates is to Exchange what ReduceWithDuplicates is to Reduce. Each relay decides for its own column.
func (r *Root) ExchangeWithDuplicates(ctx context.Context, parts []Part, operations [][]byte, verifierCount int) ([][]byte, Stats, error) {
	return r.exchange(ctx, parts, operations, verifierCount, r.node.config.DuplicateMode)
}

func (r *Root) exchange(ctx context.Context, parts []Part, operations [][]byte, verifierCount int, mode DuplicateMode) ([][]byte, Stats, error) {
	shared := envelope{pieceCount: verifierCount, columnCount: len(operations), duplicateMode: mode}
	return r.runRound(ctx, parts, operations, shared, func(p *parent, tasks []task) []child {
		return p.planColumns(tasks, operations)
	})
}

func (r *Root) runRound(
	ctx context.Context, parts []Part, operations [][]byte, shared envelope, plan func(*parent, []task) []child,
) (_ [][]byte, stats Stats, err error) {
	if len(parts) == 0 {
		return nil, stats, nil
	}
	shared.attachments = listNamedAttachments(ctx, operations[0])
	if shared.epoch, err = r.epochs.startRound(ctx); err != nil {
		return nil, stats, err
	}
	defer func() { r.epochs.finishRound(err != nil, stats.HedgeCount > 0) }()
	// The replies need memory on this node, even if it serves no call of the round.
	ctx, finishCall, err := r.session.calls.startCall(ctx, shared.epoch, r.node.config.GetDiskWait)
	defer finishCall()
	if err != nil {
		return nil, stats, err
	}
	return r.gatherRound(ctx, parts, operations, shared, plan)
}

func (r *Root) gatherRound(
	ctx context.Context, parts []Part, operations [][]byte, shared envelope, plan func(*parent, []task) []child,
) ([][]byte, Stats, error) {
	var stats Stats
	startTime := time.Now()
	replyMemory := r.session.newReservation()
	defer replyMemory.Release()
	ctx = withCaller(ctx, r.directory.findWorker(r.node.config.Self))
	r.recheckZones(ctx)
	callContext := memory.WithReservation(ctx, replyMemory)
	shared.query, shared.directory = r.session.id, r.directory.Digest
	shared.finished, shared.concurrency = r.node.queries.describeRunning(r.session.id)
	shared.concurrency = max(shared.concurrency, r.minConcurrency)
	if !shared.hasIdleCapacity() {
		shared.duplicateMode = NoDuplicates
	}
	for {
		var tasks []task
		down := r.listDownWorkers()
		isolatedCount := r.countIsolated()
		tasks, shared.avoided = r.assignParts(parts)
		if shared.duplicateMode != NoDuplicates {
			shared.slow = slices.DeleteFunc(slices.Clone(shared.avoided), func(worker snapshot.WorkerID) bool { return slices.Contains(down, worker) })
		}
		p := r.node.newParent(r.session, r.directory, shared)
		p.arrivalTime, p.deadline, p.envelope.root = startTime, r.deadline, p.self
		p.zoneRoundTrip = r.node.distance.getRoundTrip(r.directory, down)
		for cause := range hedgeCauseCount {
			r.session.hedges[cause].recordRound(len(tasks))
		}
		reports, removeRound := r.session.rounds.addRound()
		p.outageReports = reports
		tryContext, stopWatching := r.watchZones(callContext, down)
		gathered, err := p.gather(tryContext, plan(p, tasks))
		stopWatching()
		removeRound()
		r.recordCallers(&p.envelope, gathered.delegates)
		stats.Add(gathered.stats)
		stats.Profile = gathered.stats.Profile
		r.node.reportBytes(ctx, r.session, &shared, false, 0, &stats)
		hasTimeLeft := !stats.HasTimedOut && (r.deadline.IsZero() || time.Now().Before(r.deadline))
		if err != nil && !IsPermanent(err) && errors.Is(context.Cause(tryContext), errSilentZone) {
			continue
		}
		if r.recordFailures(gathered.stats.Suspects, err, isolatedCount) && hasTimeLeft && !hasSilentPart(parts, gathered.stats.SilentWorkers) {
			continue
		}
		stats.WaitTime = max(0, gathered.halfTime-stats.ServiceTime-p.zoneRoundTrip)
		var expected coverage
		whole := newTaskList(tasks).coverage
		for _, operation := range operations {
			expected.add(whole.applyOperation(operation))
		}
		if err == nil && gathered.coverage != expected {
			err = errcode.New(errcode.Internal, "round covered %+v, expected %+v", gathered.coverage, expected)
		}
		if replyMemory.Release(); err == nil {
			err = r.reserveResults(ctx, gathered.partials)
		}
		return gathered.partials, stats, err
	}
}

func (r *Root) recordCallers(round *envelope, delegates []snapshot.WorkerID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.mu.callers = computeUnion(r.mu.callers, append(delegates, round.root))
	r.mu.hasOtherCallers = r.mu.hasOtherCallers || round.isNarrow || round.pieceCount > 0
}

// ListCallers returns the workers that may have made calls in the finished rounds, for CollectCallerTraffic.
// It returns nil unless the root knows them all, as it does if every round used the wide tree.
func (r *Root) ListCallers() []snapshot.WorkerID {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.mu.hasOtherCallers {
		return nil
	}
	return r.mu.callers
}

// reserveResults makes the caller's reservation cover what its algorithms keep of the largest round's results. In one
// reservation with the caller's other memory, a query that cannot fit is refused instead of waiting for itself.
func (r *Root) reserveResults(ctx context.Context, partials [][]byte) error {
	resultBytes := countBytes(partials)
	r.mu.Lock()
	growthBytes := max(0, resultBytes-r.mu.maxResultBytes)
	r.mu.maxResultBytes += growthBytes
	r.mu.Unlock()
	err := memory.GetReservation(ctx).Grow(ctx, mergeMemoryFactor*growthBytes)
	if err != nil { // The caller may go on with smaller rounds.
		r.mu.Lock()
		r.mu.maxResultBytes -= growthBytes
		r.mu.Unlock()
	}
	return err
}

// ReleaseResults shrinks the reservation of ctx by what the rounds have added to it. The caller has dropped their results.
func (r *Root) ReleaseResults(ctx context.Context) {
	r.mu.Lock()
	resultBytes := r.mu.maxResultBytes
	r.mu.maxResultBytes = 0
	r.mu.Unlock()
	memory.GetReservation(ctx).Shrink(mergeMemoryFactor * resultBytes)
}

// assignParts returns the tasks of parts, which the rounds of a query share while no worker fails, and the avoided workers.
func (r *Root) assignParts(parts []Part) ([]task, []snapshot.WorkerID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.mu.assignedTasks == nil || len(parts) != len(r.mu.assignedParts) || &parts[0] != &r.mu.assignedParts[0] {
		r.mu.assignedParts, r.mu.assignedTasks = parts, r.directory.sortByRow(r.computeTasksLocked(parts))
	}
	return r.mu.assignedTasks, r.mu.avoided
}

// chooseReplicaLocked returns the part's first replica that is not avoided, or else the least often suspected one that is not down.
// The partner of a failed worker has twice the work and a cold cache, so it is often a suspect too.
func (r *Root) chooseReplicaLocked(part *Part) snapshot.WorkerID {
	chosen, minCount := part.Replicas[0], math.MaxInt
	for _, worker := range part.Replicas {
		suspicionCount := r.mu.suspicionCounts[worker]
		if suspicionCount == 0 {
			return worker
		}
		if _, isDown := slices.BinarySearch(r.mu.down, worker); !isDown && suspicionCount < minCount {
			chosen, minCount = worker, suspicionCount
		}
	}
	return chosen
}

func (r *Root) addSuspectsLocked(suspects []snapshot.WorkerID) {
	r.mu.avoided = computeUnion(r.mu.avoided, suspects)
	for _, worker := range suspects {
		r.mu.suspicionCounts[worker]++
	}
}

func (r *Root) computeTasksLocked(parts []Part) []task {
	chooseReplica := r.chooseReplicaLocked
	if len(r.mu.isolated) == 0 {
		return assignTasks(parts, chooseReplica)
	}
	tasks := assignTasks(slices.DeleteFunc(slices.Clone(parts), func(part Part) bool { return r.mu.isolated[part.Extent] }), chooseReplica)
	for _, part := range parts {
		if r.mu.isolated[part.Extent] {
			tasks = append(tasks, newTask(chooseReplica(&part), []Part{part}))
		}
	}
	slices.SortStableFunc(tasks, compareWorkers)
	return tasks
}

// recordFailures records a round's failures, and reports whether another try could succeed.
// A task fails on every worker if each lacks a different one of its extents, so
// missing extents are tried once more in tasks of their own. initialCount extents were isolated
// when the round began: a concurrent round may have isolated the missing ones since.
func (r *Root) recordFailures(suspects []snapshot.WorkerID, err error, initialCount int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.addSuspectsLocked(suspects)
	isolatedCount := len(r.mu.isolated)
	missing, isMissing := errors.AsType[*MissingError](err)
	if isMissing {
		for _, extent := range missing.Extents {
			r.mu.isolated[extent] = true
		}
	}
	if len(r.mu.isolated) > isolatedCount || len(suspects) > 0 && !r.canKeepTasksLocked() {
		r.mu.assignedTasks = nil
	}
	return isMissing && len(r.mu.isolated) > initialCount
}

// canKeepTasksLocked reports whether the parents will send the task of every avoided worker to copies that are not avoided.
// Those are the calls of the hedge that overtook the worker, so the next round finds their scans in the sessions. A new
// assignment would merge them with the partner's own task, and both scans would start again.
func (r *Root) canKeepTasksLocked() bool {
	return !slices.ContainsFunc(r.mu.assignedTasks, func(assigned task) bool {
		return r.mu.suspicionCounts[assigned.worker] > 0 && !prefersAlternative(assigned, r.mu.avoided)
	})
}

// MergeTasks ends what canKeepTasksLocked has kept, so that each worker has one task again. It is for
// a round that reuses no scan, and whose memory on a worker is proportional to the number of its tasks.
func (r *Root) MergeTasks() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.ContainsFunc(r.mu.assignedTasks, func(assigned task) bool { return r.mu.suspicionCounts[assigned.worker] > 0 }) {
		r.mu.assignedTasks = nil
	}
}

func (r *Root) countIsolated() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.mu.isolated)
}
