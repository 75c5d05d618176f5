package rpc

import (
	"context"
	"slices"
)

type answerMeterKey struct{}

// WithAnswerMeter is for a transport that can drop a queued answer. It returns a handler's context, in which SetAnswerMeter sets *target.
func WithAnswerMeter(ctx context.Context, target **Meter) context.Context {
	return context.WithValue(ctx, answerMeterKey{}, target)
}

// SetAnswerMeter makes the transport charge meter if and when it sends the answer of the handler that has ctx.
// It reports whether the transport supports that. The handler must call it before it returns.
func SetAnswerMeter(ctx context.Context, meter *Meter) bool {
	target, isSupported := ctx.Value(answerMeterKey{}).(**Meter)
	if isSupported {
		*target = meter
	}
	return isSupported
}

// GetTotalBytes returns the sum of both directions.
func (m *Meter) GetTotalBytes() uint64 { return m.Sent.Load() + m.Received.Load() }

// CountWireBytes returns what a Meter counts for a message of payloadBytes on transport.
func CountWireBytes(transport Transport, payloadBytes int) uint64 {
	if framed, ok := transport.(interface{ CountWireBytes(int) uint64 }); ok {
		return framed.CountWireBytes(payloadBytes)
	}
	return uint64(payloadBytes)
}

type lateAnswer struct {
	done          <-chan struct{}
	expectedBytes uint64
}

func (a lateAnswer) isCounted() bool {
	select {
	case <-a.done:
		return true
	default:
		return false
	}
}

// ExpectLateAnswer is called by a transport for a canceled call. It passes done to CountAnswer, or closes it if no answer will come.
// expectedBytes is the size of the answer to a cancellation, which arrives unless the recipient has already sent its reply.
func (m *Meter) ExpectLateAnswer(done <-chan struct{}, expectedBytes uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lateAnswers = append(slices.DeleteFunc(m.lateAnswers, lateAnswer.isCounted), lateAnswer{done, expectedBytes})
}

// CountAnswer adds wireBytes to Received and closes done atomically, so that CountExpectedBytes includes a late answer exactly once. m may be nil.
func (m *Meter) CountAnswer(done chan<- struct{}, wireBytes uint64) {
	if m != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.Received.Add(wireBytes)
	}
	close(done)
}

// CountExpectedBytes returns GetTotalBytes plus the expected size of the late answers that have not arrived.
func (m *Meter) CountExpectedBytes() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	byteCount := m.GetTotalBytes()
	for _, answer := range m.lateAnswers {
		if !answer.isCounted() {
			byteCount += answer.expectedBytes
		}
	}
	return byteCount
}

// WaitForLateAnswers returns once m has counted the answers to the calls that were canceled so far, or ctx has ended.
func (m *Meter) WaitForLateAnswers(ctx context.Context) {
	for _, answer := range m.listLateAnswers() {
		select {
		case <-answer.done:
		case <-ctx.Done():
			return
		}
	}
}

func (m *Meter) listLateAnswers() []lateAnswer {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.lateAnswers)
}

// GetReceivedBytes returns the progress of the connection that carries small calls to peer, or 0 if transport has none.
// If it grows while a call waits, peer is reachable, and the answer is queued behind others.
func GetReceivedBytes(transport Transport, peer Peer) uint64 {
	if counter, ok := transport.(interface{ GetReceivedBytes(Peer) uint64 }); ok {
		return counter.GetReceivedBytes(peer)
	}
	return 0
}
