package catalog

import (
	"context"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// ProbeTargetRequest asks for the workers that a writer should probe after a failed append.
type ProbeTargetRequest struct {
	Incarnation Incarnation `cbor:"1,keyasint"`
	// SampleIndex selects among the samples of a cluster that is too large for one.
	SampleIndex uint16 `cbor:"2,keyasint,omitempty"`
	// PassedWorker, if set, is a target in another zone that passed the last round.
	PassedWorker *snapshot.WorkerID `cbor:"3,keyasint,omitempty"`
}

// ProbeTargetList is a sample of the workers that accept copies, without the writer.
type ProbeTargetList struct {
	// SameZone has those of the writer's zone, and OtherZones the rest.
	SameZone   []Replica `cbor:"1,keyasint,omitempty"`
	OtherZones []Replica `cbor:"2,keyasint,omitempty"`
	// IntervalMilliseconds is the delay before the next request, unless another append fails.
	IntervalMilliseconds uint32 `cbor:"3,keyasint"`
}

// ProbeResults says which workers of a ProbeTargetList have synced a file within the writer's timeout.
type ProbeResults struct {
	Passed []snapshot.WorkerID `cbor:"1,keyasint,omitempty"`
	Failed []Replica           `cbor:"2,keyasint,omitempty"`
	// Missed is empty unless appends keep failing on workers that pass. It then lists the workers of the failed appends, the latest first.
	Missed []snapshot.WorkerID `cbor:"3,keyasint,omitempty"`
}

// ListProbeTargets returns the workers that the writer should probe.
func (s *Session) ListProbeTargets(ctx context.Context, sampleIndex uint16, passedWorker *snapshot.WorkerID) (*ProbeTargetList, error) {
	request := &ProbeTargetRequest{Incarnation: *s.incarnation.Load(), SampleIndex: sampleIndex, PassedWorker: passedWorker}
	return ListProbeTargetsProcedure.Call(ctx, s.client.leader, request)
}
