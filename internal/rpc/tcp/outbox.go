package tcp

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
)

// headBytes is the size of the buffer that joins a header with its payload. As
// a multiple of tlsRecordBytes it does not change the number of TLS records.
const headBytes = 4 * tlsRecordBytes

var headBuffers = sync.Pool{New: func() any { return new([headBytes]byte) }}

// outbox writes the frames of one connection, in order, and never blocks a sender.
//
// The sender that finds the connection idle writes its frame itself, with one
// system call. Only what the link or the kernel does not accept at once passes
// to a goroutine, which exits when the queue is empty.
type outbox struct {
	transport *Transport
	// stream is set by start.
	stream *stream
	// probe describes the first cancel frame after which nothing has been received, if any.
	probe atomic.Pointer[probe]

	mu sync.Mutex
	// idle is false before start, after close, and while some goroutine is the writer. If idle, queue is empty.
	idle   bool
	closed bool
	queue  []frame
}

// probe is a cancel frame, which a live peer answers at once.
type probe struct {
	id            callID
	sentAt        time.Time
	receivedBytes uint64
}

// transfer is the unwritten part of a frame.
type transfer struct {
	buffer     *[headBytes]byte
	head, tail []byte
	memory     *memory.Reservation
}

func (t *transfer) release() {
	headBuffers.Put(t.buffer)
	t.memory.Release()
}

// start begins to write to s, first the frames that were sent before.
func (o *outbox) start(s *stream) {
	o.stream = s
	o.flushInBackground()
}

func (o *outbox) send(f frame) {
	o.mu.Lock()
	isWriter, isClosed := o.idle, o.closed
	o.idle = false
	if !isWriter && !isClosed {
		o.queue = append(o.queue, f)
	}
	o.mu.Unlock()
	if isClosed {
		f.memory.Release()
	}
	if !isWriter {
		return
	}
	current := o.beginTransfer(f)
	current.head = current.head[o.stream.tryWrite(current.head):]
	if len(current.head)+len(current.tail) > 0 {
		o.startFlush(current)
		return
	}
	current.release()
	o.flushInBackground()
}

// withdraw removes the frame of call id, and reports whether it was still unwritten.
func (o *outbox) withdraw(id callID) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	index := slices.IndexFunc(o.queue, func(f frame) bool { return f.id == id })
	if index >= 0 {
		o.queue[index].memory.Release()
		o.queue = slices.Delete(o.queue, index, index+1)
	}
	return index >= 0
}

// close drops the queued frames and all later ones.
func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, dropped := range o.queue {
		dropped.memory.Release()
	}
	o.closed, o.idle, o.queue = true, false, nil
}

// takeNext gives the writer its next frame. If there is none, the caller is no longer the writer.
func (o *outbox) takeNext() (next frame, found bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.queue) == 0 {
		o.idle, o.queue = !o.closed, nil
		return frame{}, false
	}
	next, o.queue[0] = o.queue[0], frame{}
	o.queue = o.queue[1:]
	return next, true
}

func (o *outbox) flushInBackground() {
	if next, found := o.takeNext(); found {
		o.startFlush(o.beginTransfer(next))
	}
}

func (o *outbox) startFlush(current transfer) {
	panics.Go(panics.Exit, func() { o.flush(current) })
}

// flush writes current, then the queue. After an error the connection's reader fails, and cleans up.
func (o *outbox) flush(current transfer) {
	for {
		for _, part := range [...][]byte{current.head, current.tail} {
			if _, err := o.stream.connection.Write(part); err != nil {
				o.stream.close()
				current.release()
				return
			}
		}
		current.release()
		next, found := o.takeNext()
		if !found {
			return
		}
		current = o.beginTransfer(next)
	}
}

func (o *outbox) beginTransfer(f frame) transfer {
	wireBytes := o.stream.countWireBytes(len(f.payload))
	o.transport.getMethodCounters(f.method).Sent.Add(wireBytes)
	if f.meter != nil {
		f.meter.Sent.Add(wireBytes)
	}
	if f.kind == cancelFrame && o.getUnansweredProbe() == nil {
		o.probe.Store(&probe{id: f.id, sentAt: time.Now(), receivedBytes: o.stream.socket.GetReceivedBytes()})
	}
	buffer := headBuffers.Get().(*[headBytes]byte)
	head, tail := f.encode(buffer[:])
	return transfer{buffer: buffer, head: head, tail: tail, memory: f.memory}
}

// getUnansweredProbe returns nil if the peer has sent anything since the probe.
func (o *outbox) getUnansweredProbe() *probe {
	if sent := o.probe.Load(); sent != nil && sent.receivedBytes == o.stream.socket.GetReceivedBytes() {
		return sent
	}
	return nil
}
