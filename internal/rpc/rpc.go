// Package rpc defines calls between nodes, apart from the network that carries them.
package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// Peer is the recipient of a call. A node refuses calls that name another node.
type Peer struct {
	_       struct{} `cbor:",toarray"`
	Name    string
	Address string
}

// Method identifies a procedure. The numbers are part of the wire format:
// 1-15 consensus, 16-63 catalog, 64-95 replication, 96-127 queries.
type Method uint8

// Lane selects a connection, so that small calls never queue behind large ones.
type Lane uint8

// The lanes.
const (
	Interactive Lane = iota
	Bulk
	// Diagnostic is for calls that are expected to block their connection on a faulty link.
	Diagnostic
)

// Transport sends calls to other nodes, and to the node itself.
type Transport interface {
	// Call runs method on peer and returns its reply. The caller owns the reply and
	// must not modify request afterwards. A handler's error keeps its errcode.Code
	// and message; a network failure is errcode.Unreachable. After any error the
	// handler may have run, or may still run. Call returns as soon as ctx ends,
	// even if peer is paused, and then cancels the handler's context.
	//
	// The memory.Reservation of ctx, if any, grows by the size of the reply before that is
	// allocated. If it cannot, the reply is dropped and the call fails with its error.
	Call(ctx context.Context, peer Peer, lane Lane, method Method, request []byte) ([]byte, error)
}

// Handler serves one method. It may retain request, but must not modify it.
type Handler func(ctx context.Context, request []byte) ([]byte, error)

// Mux routes incoming calls to handlers. The zero Mux is ready for use.
type Mux struct {
	handlers  sync.Map // Method -> Handler
	reservers sync.Map // Method -> RequestReserver
}

// Handle registers handler for method.
func (m *Mux) Handle(method Method, handler Handler) { m.handlers.Store(method, handler) }

// RequestReserver reserves the memory of a request of byteCount bytes from another node. It may wait until ctx ends.
type RequestReserver func(ctx context.Context, byteCount int64) (release func(), _ error)

// SetRequestReserver registers reserve for method.
func (m *Mux) SetRequestReserver(method Method, reserve RequestReserver) {
	m.reservers.Store(method, reserve)
}

// ReserveRequest is called by a transport before it reads a request, and release once the handler has returned.
// After an error, the transport skips the request and answers with that error.
func (m *Mux) ReserveRequest(ctx context.Context, method Method, byteCount int) (release func(), _ error) {
	reserve, ok := m.reservers.Load(method)
	if !ok {
		return func() {}, nil
	}
	// A wait blocks the connection's other calls, so it lasts no longer than a slow link takes to carry the request again.
	const maxWait, maxWaitPerByte = time.Second, time.Microsecond
	ctx, cancel := context.WithTimeout(ctx, min(maxWait, time.Duration(byteCount)*maxWaitPerByte))
	defer cancel()
	return reserve.(RequestReserver)(ctx, int64(byteCount))
}

// Serve runs the handler of method. A method without a handler is
// errcode.Unreachable, because a starting node registers its handlers in stages.
func (m *Mux) Serve(ctx context.Context, method Method, request []byte) ([]byte, error) {
	handler, ok := m.handlers.Load(method)
	if !ok {
		return nil, errcode.New(errcode.Unreachable, "method %d has no handler", method)
	}
	return handler.(Handler)(ctx, request)
}

// Meter counts the bytes of the calls made with one context, framing included:
// requests and cancellations as sent, replies as received, late replies too.
// A node's calls to itself count nothing.
type Meter struct {
	Sent, Received atomic.Uint64

	mu sync.Mutex
	// lateAnswers has an element for each canceled call whose answer may still arrive.
	lateAnswers []lateAnswer
}

type meterKey struct{}

// WithMeter returns a context whose calls are counted by meter.
func WithMeter(ctx context.Context, meter *Meter) context.Context {
	return context.WithValue(ctx, meterKey{}, meter)
}

// GetMeter returns the meter of ctx, or nil.
func GetMeter(ctx context.Context) *Meter {
	meter, _ := ctx.Value(meterKey{}).(*Meter)
	return meter
}
