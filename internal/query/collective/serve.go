package collective

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/stack"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	// frameOverheadBytes approximates the framing of a reply, which the transport meters only after its stats are encoded.
	frameOverheadBytes = 20
	// mergeMemoryFactor is the memory that decoding, merging and encoding partial results takes, per byte of them.
	mergeMemoryFactor = 3
)

// serveEncoded serves one request within a reservation of its own, which the transport charges with the children's replies.
func (n *Node) serveEncoded(ctx context.Context, encoded []byte) ([]byte, error) {
	stack.GrowForScan()
	arrivalTime := time.Now()
	requestMemory := newQueryReservation(n.config.Memory)
	defer requestMemory.Release()
	if err := requestMemory.Grow(ctx, mergeMemoryFactor*int64(len(encoded))); err != nil {
		return nil, n.nameWorker(err)
	}
	request, err := decodeRequest(encoded)
	if err != nil {
		return nil, fmt.Errorf("collective request: %w", err)
	}
	request.senderID, request.arrivalTime = getOrigin(ctx).Caller, arrivalTime
	ctx = withCaller(ctx, request.recipient)
	session := n.sessions.open(request.query, request.finished)
	defer n.sessions.release(session)
	var meter *taskMeter
	if request.query.IsProfiled && request.role == roleLeaf {
		meter = startTaskMeter(session.stopwatch)
	}
	ctx, finishCall, err := session.calls.startCall(ctx, request.epoch, n.config.GetDiskWait)
	defer finishCall()
	if err != nil {
		return nil, err
	}
	job, reservation, err := session.acquireResources(request, &n.config)
	if err != nil {
		return nil, err
	}
	defer reservation.Release()
	requestMemory.MoveTo(reservation, requestMemory.GetBytes())
	reply, err := n.serve(memory.WithReservation(ctx, reservation), session, job, request)
	if err := cmp.Or(checkEpoch(ctx), err); err != nil {
		return nil, err
	}
	var replyBytes uint64
	if !request.isLocal {
		replyBytes = uint64(len(reply.partial) + frameOverheadBytes)
	}
	n.reportBytes(ctx, session, &request.envelope, request.role == roleLeaf, replyBytes, &reply.stats)
	if request.role == roleLeaf {
		reply.stats.ServiceTime = session.job.TakeServiceTime()
	}
	if meter != nil {
		reply.stats.Profile = meter.newProfile(arrivalTime, reply)
	} else if reply.stats.Profile != nil {
		reply.stats.Profile.finishAsParent(arrivalTime)
	}
	return reply.encode(), nil
}

// nameWorker says in an error about memory whose memory it is.
func (n *Node) nameWorker(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("worker %s: %w", n.config.Self.Name, err)
}

func (n *Node) serve(ctx context.Context, session *Session, job *cpu.Job, request *request) (*reply, error) {
	ctx, releaseAttachments, err := n.fetchAttachments(ctx, request)
	defer releaseAttachments()
	if err != nil {
		return nil, err
	}
	// Every method of the operator runs inside the job, and a long merge yields through this context.
	operator, err := n.config.DecodeOperation(job.BindContext(ctx), request.operation)
	if err != nil {
		return nil, err
	}
	if request.role == roleLeaf {
		return n.serveLeaf(ctx, session, job, request, operator)
	}
	directory, err := n.FetchDirectory(ctx, request.directory, request.sender)
	if err != nil {
		return nil, err
	}
	p := n.newParent(session, directory, request.envelope)
	p.arrivalTime = request.arrivalTime
	if request.role != roleVerifier {
		if request.list, err = p.resolveList(ctx, request); err != nil {
			return nil, err
		}
	}
	var result *reply
	if request.role == roleAggregator && request.pieceCount > 0 {
		result, err = p.serveForwardedLeaf(ctx, request)
	} else if request.role == roleAggregator {
		result, err = p.gatherAndReduce(ctx, p.planTree(request.list.tasks, request.index), operator.Merge)
	} else if exchanger, ok := operator.(ExchangeOperator); ok {
		result, err = p.serveExchange(ctx, request, exchanger)
	} else {
		return nil, fmt.Errorf("operator %T cannot take exchange role %d", operator, request.role)
	}
	if missing, ok := errors.AsType[*MissingError](err); ok {
		return &reply{missing: missingData{missing.Extents, missing.lists}, stats: result.stats}, nil
	}
	return result, err
}

// parent is a node's context for calling others in one round.
type parent struct {
	node      *Node
	session   *Session
	directory *Directory
	self      snapshot.WorkerID
	envelope  envelope
	// arrivalTime is that of the request, or the start of the round. Profiles count from it.
	arrivalTime time.Time
	// deadline is when the node must reply; the zero time is unlimited.
	deadline time.Time
	// zoneRoundTrip is zero below the root.
	zoneRoundTrip time.Duration
	// outageReports is nil below the root.
	outageReports <-chan *outageReport
}

func (n *Node) newParent(session *Session, directory *Directory, envelope envelope) *parent {
	p := &parent{node: n, session: session, directory: directory, envelope: envelope}
	p.self = directory.findWorker(n.config.Self)
	if envelope.timeout > 0 {
		p.deadline = time.Now().Add(envelope.timeout)
	}
	return p
}

// gatherAndReduce returns the reply of a node whose children cover disjoint tasks.
// After an error, the reply holds only stats.
func (p *parent) gatherAndReduce(ctx context.Context, children []child, reduce func([][]byte) ([]byte, error)) (*reply, error) {
	gathered, err := p.gather(ctx, children)
	result := &reply{coverage: gathered.coverage, stats: gathered.stats}
	if err == nil {
		err = p.runMerge(ctx, gathered.partials, func() (err error) {
			result.partial, err = reduce(gathered.partials)
			return err
		})
	}
	return result, err
}

// runMerge calls merge once it has the memory for partials, and a core.
func (p *parent) runMerge(ctx context.Context, partials [][]byte, merge func() error) error {
	if err := memory.GetReservation(ctx).Grow(ctx, mergeMemoryFactor*countBytes(partials)); err != nil {
		return p.node.nameWorker(err)
	}
	memory.GetReservation(ctx).MarkRunning(0)
	return p.session.job.Run(ctx, func(context.Context) error { return merge() })
}

func countBytes(messages [][]byte) (byteCount int64) {
	for _, message := range messages {
		byteCount += int64(len(message))
	}
	return byteCount
}
