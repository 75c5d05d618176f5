package rpc

// GetTotalBytes returns the sum of both directions.
func (m *Meter) GetTotalBytes() uint64 { return m.Sent.Load() + m.Received.Load() }

// CountWireBytes returns what a Meter counts for a message of payloadBytes on transport.
func CountWireBytes(transport Transport, payloadBytes int) uint64 {
	if framed, ok := transport.(interface{ CountWireBytes(int) uint64 }); ok {
		return framed.CountWireBytes(payloadBytes)
	}
	return uint64(payloadBytes)
}
