package collective

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// frameOverheadBytes approximates the framing of a served call, which only its caller meters.
const frameOverheadBytes = 20

func (n *Node) serveEncoded(ctx context.Context, encoded []byte) ([]byte, error) {
	request, err := decodeRequest(encoded)
	if err != nil {
		return nil, fmt.Errorf("collective request: %w", err)
	}
	session := n.sessions.open(request.query, request.finishedBelow)
	defer n.sessions.release(session)
	reply, err := n.serve(ctx, session, request)
	if err != nil {
		return nil, err
	}
	if !request.isLocal {
		session.servedBytes.Add(uint64(len(encoded) + len(reply.partial) + frameOverheadBytes))
	}
	session.reportBytes(&reply.stats)
	return reply.encode(), nil
}

func (n *Node) serve(ctx context.Context, session *Session, request *request) (*reply, error) {
	operator, err := n.config.DecodeOperation(request.operation)
	if err != nil {
		return nil, err
	}
	if request.role == roleLeaf {
		return serveLeaf(ctx, session, request, operator)
	}
	ctx = rpc.WithMeter(ctx, &session.meter)
	directory, err := n.FetchDirectory(ctx, request.directory, request.sender)
	if err != nil {
		return nil, err
	}
	p := n.newParent(session, directory, request.envelope)
	var result *reply
	if request.role == roleAggregator {
		result, err = p.gatherAndReduce(ctx, p.planTree(request.tasks, request.index), operator.Merge)
	} else if exchanger, ok := operator.(ExchangeOperator); ok {
		result, err = p.serveExchange(ctx, request, exchanger)
	} else {
		return nil, fmt.Errorf("operator %T cannot take exchange role %d", operator, request.role)
	}
	if missing, ok := errors.AsType[*MissingError](err); ok {
		return &reply{missing: missing.Extents, stats: result.stats}, nil
	}
	return result, err
}

// serveLeaf reports the records that it really found, for the parent to check against the catalog's count.
func serveLeaf(ctx context.Context, session *Session, request *request, operator Operator) (*reply, error) {
	if len(request.tasks) != 1 {
		return nil, fmt.Errorf("leaf request has %d tasks, expected 1", len(request.tasks))
	}
	result := &reply{coverage: getCoverage(request.tasks, xxh3.Hash(request.operation))}
	var err error
	result.partial, result.coverage.recordCount, err = operator.RunTask(ctx, session, request.tasks[0].listRanges())
	return result, err
}

// parent is a node's context for calling others in one round.
type parent struct {
	node      *Node
	session   *Session
	directory *Directory
	self      snapshot.WorkerID
	envelope  envelope
	// deadline is when the node must reply; the zero time is unlimited.
	deadline time.Time
}

func (n *Node) newParent(session *Session, directory *Directory, envelope envelope) *parent {
	p := &parent{node: n, session: session, directory: directory, envelope: envelope}
	p.self = snapshot.WorkerID(max(0, slices.Index(directory.Peers, n.config.Self)))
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
		result.partial, err = reduce(gathered.partials)
	}
	return result, err
}

func (p *parent) serveExchange(ctx context.Context, request *request, operator ExchangeOperator) (*reply, error) {
	switch request.role {
	case roleColumn:
		result, err := p.gatherAndReduce(ctx, p.planVerifiers(request.tasks), operator.Finalize)
		// Each verifier covered every task, for its own piece.
		result.coverage = getCoverage(request.tasks, xxh3.Hash(request.operation))
		return result, err
	case roleVerifier:
		return p.gatherAndReduce(ctx, p.planRelays(request.tasks, request.index), operator.Finalize)
	default:
		return p.serveRelay(ctx, request, operator)
	}
}

// relayResult is a row's merged result, kept until every verifier has had its piece.
type relayResult struct {
	coverage    coverage
	pieces      [][]byte
	servedCount atomic.Int32
}

func (p *parent) serveRelay(ctx context.Context, request *request, operator ExchangeOperator) (*reply, error) {
	result := new(reply)
	if request.index >= request.pieceCount {
		return result, fmt.Errorf("relay request for piece %d of %d", request.index, request.pieceCount)
	}
	key := fmt.Sprint("relay", request.pieceCount, getCoverage(request.tasks, 0), xxh3.Hash128(request.operation))
	row, unpin, err := Load(ctx, p.session, key, func() (*relayResult, func(), error) {
		gathered, err := p.gather(ctx, p.planLeaves(request.tasks))
		result.stats = gathered.stats
		if err != nil {
			return nil, nil, err
		}
		pieces, err := operator.Split(gathered.partials, request.pieceCount)
		return &relayResult{coverage: gathered.coverage, pieces: pieces}, nil, err
	})
	defer unpin()
	if err != nil {
		return result, err
	}
	if int(row.servedCount.Add(1)) == request.pieceCount {
		p.session.removeEntry(key)
	}
	result.coverage, result.partial = row.coverage, row.pieces[request.index]
	return result, nil
}
