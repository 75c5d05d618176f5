package rpc

import "context"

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
