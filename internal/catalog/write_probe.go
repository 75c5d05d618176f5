package catalog

import (
	"context"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// ProbeTargetRequest asks for the workers that a writer should probe after a failed append.
type ProbeTargetRequest struct {
	Incarnation Incarnation `cbor:"1,keyasint"`
	// SampleIndex selects among the samples of a cluster that is too large for one.
	SampleIndex uint32 `cbor:"2,keyasint,omitempty"`
	// Known lists further workers for the reply.
	Known []snapshot.WorkerID `cbor:"3,keyasint,omitempty"`
	// NeedsMore asks for the following samples too, because no worker of another zone has passed.
	NeedsMore bool `cbor:"4,keyasint,omitempty"`
}

// ProbeTargetList has only workers that accept copies, and not the writer.
type ProbeTargetList struct {
	// Zones groups the workers by zone. The first is the writer's, and may be empty.
	Zones [][]Replica `cbor:"1,keyasint"`
	// NextSampleIndex follows the samples of Zones.
	NextSampleIndex uint32 `cbor:"2,keyasint"`
	// IntervalMilliseconds is the delay before the next request, unless another append fails.
	IntervalMilliseconds uint32 `cbor:"3,keyasint"`
}

// ProbeResults says which workers of a ProbeTargetList have passed a writer's trial write.
type ProbeResults struct {
	Passed []snapshot.WorkerID `cbor:"1,keyasint,omitempty"`
	Failed []Replica           `cbor:"2,keyasint,omitempty"`
}

// ListProbeTargets returns the workers that the writer should probe. It sets request.Incarnation.
func (s *Session) ListProbeTargets(ctx context.Context, request ProbeTargetRequest) (*ProbeTargetList, error) {
	request.Incarnation = *s.incarnation.Load()
	return ListProbeTargetsProcedure.Call(ctx, s.client.leader, &request)
}
