package collective

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// Account identifies the traffic of one query, over all its drivers and tries. It has the same size in every message.
type Account [4]byte

// NewAccount returns the account with the given number.
func NewAccount(number uint32) Account { return Account(binary.LittleEndian.AppendUint32(nil, number)) }

// Origin names the query for which a worker makes a call, and the worker that reports the call: see isReportedByRecipient.
type Origin struct {
	_       struct{} `cbor:",toarray"`
	Account Account
	Caller  snapshot.WorkerID
}

type originKey struct{}

// WithOrigin returns a context whose calls through a Ledger count for origin.
func WithOrigin(ctx context.Context, origin Origin) context.Context {
	return context.WithValue(ctx, originKey{}, origin)
}

func getOrigin(ctx context.Context) Origin {
	origin, _ := ctx.Value(originKey{}).(Origin)
	return origin
}

func getAccount(ctx context.Context) Account { return getOrigin(ctx).Account }

// isReportedByRecipient reports whether the ledgers count a call of method as if its recipient had made it.
// Only parents report bytes, and the fetch of an attachment is the only call that a leaf makes. Its recipient is the caller's parent.
func isReportedByRecipient(method rpc.Method) bool { return method == methodFetchAttachment }

// withCaller returns a context whose calls are those of caller, for the account of ctx.
func withCaller(ctx context.Context, caller snapshot.WorkerID) context.Context {
	return WithOrigin(ctx, Origin{Account: getAccount(ctx), Caller: caller})
}

// A Ledger keeps the record of an account until at least accountsPerGeneration others have been used since.
const accountsPerGeneration = 4096

// Ledger is a worker's transport for queries. It counts both the calls that the worker makes and those that it serves,
// and keeps the counts beyond the query's sessions, so that they outlast a lost reply and the other end of a call.
type Ledger struct {
	self      rpc.Peer
	transport rpc.Transport
	startTime time.Time

	mu                sync.Mutex
	current, previous map[Account]*trafficRecord
}

// trafficRecord is one worker's traffic for one account.
type trafficRecord struct {
	// meter counts the calls that the worker made, and reportedBytes is the part that its replies have reported.
	meter rpc.Meter
	// collectionMeter counts the calls of CollectTraffic.
	collectionMeter rpc.Meter
	// hasCanceledCall states that a call was canceled since the last report. Its answer may be under way.
	hasCanceledCall atomic.Bool

	mu            sync.Mutex
	reportedBytes uint64
	served        []*callerMeter
}

// callerMeter counts the calls that a worker served for one caller.
type callerMeter struct {
	caller snapshot.WorkerID
	meter  rpc.Meter
}

// callerTraffic has the bytes of calls, once for each caller.
type callerTraffic []callerBytes

type callerBytes struct {
	_      struct{} `cbor:",toarray"`
	Caller snapshot.WorkerID
	Bytes  uint64
}

func (t *callerTraffic) addBytes(caller snapshot.WorkerID, byteCount uint64) {
	if index := slices.IndexFunc(*t, func(entry callerBytes) bool { return entry.Caller == caller }); index >= 0 {
		(*t)[index].Bytes += byteCount
	} else {
		*t = append(*t, callerBytes{Caller: caller, Bytes: byteCount})
	}
}

func (l *Ledger) getRecord(account Account) *trafficRecord {
	l.mu.Lock()
	defer l.mu.Unlock()
	if record := l.current[account]; record != nil {
		return record
	}
	record := l.previous[account]
	if record == nil {
		record = new(trafficRecord)
	}
	if l.current == nil || len(l.current) == accountsPerGeneration {
		l.current, l.previous = map[Account]*trafficRecord{}, l.current
	}
	l.current[account] = record
	return record
}

// Call implements rpc.Transport for the methods of Ledger.Handle. It puts the Origin of ctx before the request.
func (l *Ledger) Call(ctx context.Context, peer rpc.Peer, lane rpc.Lane, method rpc.Method, request []byte) ([]byte, error) {
	origin := getOrigin(ctx)
	record := l.getRecord(origin.Account)
	meter := &record.meter
	if isReportedByRecipient(method) {
		meter = l.getServedMeter(origin)
	}
	// The lowest bit marks a call to the worker itself, which moves no bytes.
	header := uint64(origin.Caller) << 1
	if peer.Name == l.self.Name {
		header |= 1
	}
	prefix := binary.AppendUvarint(origin.Account[:], header)
	reply, err := l.transport.Call(rpc.WithMeter(ctx, meter), peer, lane, method, slices.Concat(prefix, request))
	if err != nil && ctx.Err() != nil {
		record.hasCanceledCall.Store(true)
	}
	return reply, err
}

// GetReceivedBytes forwards rpc.GetReceivedBytes, without which the failure detector would take a peer with a large reply for silent.
func (l *Ledger) GetReceivedBytes(peer rpc.Peer) uint64 {
	return rpc.GetReceivedBytes(l.transport, peer)
}

// Handle registers handler for the calls of other ledgers. Its context has their Origin. Only a coordinator's ping is empty, and has none.
func (l *Ledger) Handle(mux *rpc.Mux, method rpc.Method, handler rpc.Handler) {
	mux.Handle(method, func(ctx context.Context, request []byte) ([]byte, error) {
		if len(request) == 0 {
			return handler(ctx, request)
		}
		var origin Origin
		reader := wire.NewReader(request)
		copy(origin.Account[:], reader.ReadFixed(len(origin.Account)))
		header, payload := reader.ReadUint(), reader.ReadRest()
		origin.Caller = snapshot.WorkerID(header >> 1)
		if err := reader.Finish(); err != nil {
			return nil, fmt.Errorf("origin of a request to method %d: %w", method, err)
		}
		if ctx = WithOrigin(ctx, origin); header&1 == 1 {
			return handler(ctx, payload)
		}
		var meter *rpc.Meter
		if isReportedByRecipient(method) {
			meter = &l.getRecord(origin.Account).meter
		} else {
			meter = l.getServedMeter(origin)
		}
		meter.Received.Add(rpc.CountWireBytes(l.transport, len(request)))
		if rpc.SetAnswerMeter(ctx, meter) {
			return handler(ctx, payload)
		}
		reply, err := handler(ctx, payload)
		if err != nil && ctx.Err() == nil {
			meter.Sent.Add(rpc.CountWireBytes(l.transport, len(err.Error())))
		} else if ctx.Err() == nil {
			meter.Sent.Add(rpc.CountWireBytes(l.transport, len(reply)))
		}
		return reply, err
	})
}

func (l *Ledger) getServedMeter(origin Origin) *rpc.Meter {
	record := l.getRecord(origin.Account)
	record.mu.Lock()
	defer record.mu.Unlock()
	index := slices.IndexFunc(record.served, func(entry *callerMeter) bool { return entry.caller == origin.Caller })
	if index < 0 {
		index, record.served = len(record.served), append(record.served, &callerMeter{caller: origin.Caller})
	}
	return &record.served[index].meter
}

// TakeUnreportedBytes returns what the worker's calls for account have moved since its last report, for a reply to report.
func (l *Ledger) TakeUnreportedBytes(account Account) uint64 {
	record := l.getRecord(account)
	return record.takeUnreportedBytes(record.meter.GetTotalBytes())
}

// takeUnreportedBytes returns the part of calledBytes that no reply has reported. An earlier report may have included expected answers.
func (r *trafficRecord) takeUnreportedBytes(calledBytes uint64) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	byteCount := r.countUnreportedBytesLocked(calledBytes)
	r.reportedBytes += byteCount
	return byteCount
}

func (r *trafficRecord) countUnreportedBytesLocked(calledBytes uint64) uint64 {
	return calledBytes - min(r.reportedBytes, calledBytes)
}

// countLinkBytes returns the bytes of the calls that the worker has made or served.
func (r *trafficRecord) countLinkBytes() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	byteCount := r.meter.GetTotalBytes()
	for _, entry := range r.served {
		byteCount += entry.meter.GetTotalBytes()
	}
	return byteCount
}

// reportBytes adds to stats what the node has moved for the Origin of ctx since its last report. It is about to send replyBytes more.
// A leaf leaves the bytes of the node's calls to its replies as a parent, since only the loss of those is noticed.
func (n *Node) reportBytes(ctx context.Context, session *Session, round *envelope, isLeaf bool, replyBytes uint64, stats *Stats) {
	origin := getOrigin(ctx)
	record := n.ledger.getRecord(origin.Account)
	stats.DiskBytes += uint64(session.accesses.takeDiskBytes())
	stats.MaxNodeBytes = max(stats.MaxNodeBytes, record.countLinkBytes()+replyBytes)
	if isLeaf {
		return
	}
	hasCanceledCall := record.hasCanceledCall.Swap(false)
	if round.duplicateMode != NoDuplicates {
		// Nearly every parent cancels a duplicate or its rival. Waiting for those answers would cost the time that the duplicates save.
		stats.Bytes += record.takeUnreportedBytes(record.meter.CountExpectedBytes())
		return
	}
	stats.Bytes += record.takeUnreportedBytes(record.meter.GetTotalBytes())
	if hasCanceledCall {
		stats.CancelingWorkers = computeUnion(stats.CancelingWorkers, []snapshot.WorkerID{origin.Caller})
	}
}
