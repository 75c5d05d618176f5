package tcp

import (
	"context"
	"sync"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	// MaxRunningHandlers limits the calls that one node serves at a time.
	MaxRunningHandlers = 16384
	// maxIdleGoroutines is the number of goroutines kept between calls, with the stacks that they have grown.
	maxIdleGoroutines = 4
)

// task is one call to serve.
type task struct {
	ctx       context.Context
	id        callID
	method    rpc.Method
	request   []byte
	responder interface{ respond(answer frame) }
}

// handlerPool runs each task on a goroutine of its own.
type handlerPool struct {
	mux *rpc.Mux
	// handoff passes a task to an idle goroutine.
	handoff    chan task
	goroutines panics.WaitGroup

	mu                      sync.Mutex
	runningCount, idleCount int
	closed                  bool
}

func newHandlerPool(mux *rpc.Mux) *handlerPool {
	return &handlerPool{mux: mux, handoff: make(chan task, maxIdleGoroutines), goroutines: panics.WaitGroup{OnPanic: panics.Exit}}
}

// start never blocks. The task is answered exactly once, with a refusal if need be.
func (p *handlerPool) start(next task) {
	if err := p.tryStart(next); err != nil {
		next.responder.respond(newAnswer(next.id, next.method, nil, err))
	}
}

func (p *handlerPool) tryStart(next task) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.closed:
		return errClosed
	case p.runningCount >= MaxRunningHandlers:
		return errcode.New(errcode.Overloaded, "node is serving %d calls, which is its limit", p.runningCount)
	case p.idleCount > 0:
		p.idleCount--
		p.handoff <- next
	default:
		p.goroutines.Go(func() { p.serveTasks(next) })
	}
	p.runningCount++
	return nil
}

func (p *handlerPool) serveTasks(current task) {
	for found := true; found; current, found = p.waitForTask() {
		reply, err := p.invokeHandler(&current)
		current.responder.respond(newAnswer(current.id, current.method, reply, err))
		current = task{} // An idle goroutine must not retain the request.
	}
}

func (p *handlerPool) waitForTask() (next task, found bool) {
	p.mu.Lock()
	p.runningCount--
	staysIdle := p.idleCount+len(p.handoff) < maxIdleGoroutines
	if staysIdle {
		p.idleCount++
	}
	p.mu.Unlock()
	if staysIdle {
		next, found = <-p.handoff
	}
	return next, found
}

// invokeHandler turns the panic of a handler into an error. Only a panic in a consensus message ends
// the process: no client's request causes it, and a member whose Raft invariants are broken must not vote.
func (p *handlerPool) invokeHandler(current *task) (reply []byte, err error) {
	if getPurpose(current.method) != Consensus {
		defer panics.Recover(&err)
	}
	return p.mux.Serve(current.ctx, current.method, current.request)
}

// close waits for the running handlers.
func (p *handlerPool) close() {
	panics.RunLocked(&p.mu, func() {
		if !p.closed {
			p.closed = true
			close(p.handoff)
		}
	})
	p.goroutines.Wait()
}
