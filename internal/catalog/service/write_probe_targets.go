package service

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

const (
	// maxProbeRequestRate, per second, is the leader's budget for the requests of all writers.
	maxProbeRequestRate = 100
	// extraSampleRate, per second, is its budget for catalog.ProbeTargetRequest.NeedsMore. It lets one writer cover a zone of 500 workers at once.
	extraSampleRate = 64
)

func (s *Service) listProbeTargets(_ context.Context, request *catalog.ProbeTargetRequest) (*catalog.ProbeTargetList, error) {
	sampleCount := 1
	for request.NeedsMore && sampleCount <= extraSampleRate && s.extraSamples.Allow() {
		sampleCount++
	}
	list, err := readLocal(s, func(kv.Reader) (*catalog.ProbeTargetList, error) {
		return s.machine.ListProbeTargets(request, sampleCount, s.liveness.isPartlyHung)
	})
	if err != nil {
		return nil, err
	}
	interval := max(time.Second, time.Duration(len(s.GetRoster().Workers))*time.Second/maxProbeRequestRate)
	list.IntervalMilliseconds = uint32(interval.Milliseconds())
	return list, nil
}
