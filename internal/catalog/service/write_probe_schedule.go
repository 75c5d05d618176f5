package service

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	// maxProbeRoundRate, per second, is the leader's budget for all writers together.
	maxProbeRoundRate = 100
	// maxProbeRoundTime exceeds the duration of a round, which precedes the writer's interval.
	maxProbeRoundTime = 10 * time.Second
	// maxSamplesPerRound samples cover a zone of 500 workers.
	maxSamplesPerRound = 16
)

// probingWriters is the leader's record of the writers that are running rounds of probes. The zero probingWriters is ready for use.
//
// A sample covers only a part of a large zone. Few writers get short intervals and several samples at once, and many share what their different samples find.
type probingWriters struct {
	mu   sync.Mutex
	byID map[snapshot.WorkerID]probingWriter
}

type probingWriter struct {
	expiryTime time.Time
	zone       string
	// passedWorker is the target in another zone that passed a round, according to the writer's last catalog.ProbeTargetRequest.
	passedWorker *snapshot.WorkerID
	// sampleIndex is the sample that the last request selected, and sampleCount is the number of samples in its reply.
	sampleIndex uint16
	sampleCount int
}

// recordRequest returns the delay before the writer's next request, and the sorted workers that have passed for a writer in zone.
func (w *probingWriters) recordRequest(request *catalog.ProbeTargetRequest, zone string) (interval time.Duration, passedWorkers []snapshot.WorkerID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byID == nil {
		w.byID = map[snapshot.WorkerID]probingWriter{}
	}
	now, requester := time.Now(), request.Incarnation.Worker
	previous := w.byID[requester]
	maps.DeleteFunc(w.byID, func(id snapshot.WorkerID, writer probingWriter) bool {
		return id == requester || now.After(writer.expiryTime)
	})
	interval = max(time.Second, time.Duration(len(w.byID)+1)*time.Second/maxProbeRoundRate)
	current := probingWriter{now.Add(interval + maxProbeRoundTime), zone, request.PassedWorker, request.SampleIndex, 1}
	// A writer changes its sample if no worker of another zone has passed. Every other round keeps to one sample,
	// because the probes of a larger one can saturate a slow link, and then all fail.
	if request.SampleIndex != previous.sampleIndex && previous.sampleCount == 1 && !now.After(previous.expiryTime) {
		current.sampleCount = min(max(1, maxProbeRoundRate/(len(w.byID)+1)), maxSamplesPerRound)
	}
	w.byID[requester] = current
	for _, writer := range w.byID {
		if writer.zone == zone && writer.passedWorker != nil {
			passedWorkers = append(passedWorkers, *writer.passedWorker)
		}
	}
	slices.Sort(passedWorkers)
	return interval, slices.Compact(passedWorkers)
}

// getSampleCount returns the number of successive samples for the last request of writer, which is within its share of maxProbeRoundRate.
func (w *probingWriters) getSampleCount(writer snapshot.WorkerID) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.byID[writer].sampleCount
}

func (s *Service) listProbeTargets(_ context.Context, request *catalog.ProbeTargetRequest) (*catalog.ProbeTargetList, error) {
	return readLocal(s, func(kv.Reader) (*catalog.ProbeTargetList, error) {
		list, zone, err := s.machine.ListProbeTargets(request)
		if err != nil {
			return nil, err
		}
		interval, passedWorkers := s.probingWriters.recordRequest(request, zone)
		list.IntervalMilliseconds = uint32(interval.Milliseconds())
		writer := request.Incarnation.Worker
		s.machine.AddFollowingProbeSamples(list, request, s.probingWriters.getSampleCount(writer)-1)
		if request.PassedWorker != nil { // It may come from a sample that list lacks.
			s.machine.AddSharedProbeTargets(list, writer, []snapshot.WorkerID{*request.PassedWorker})
		}
		s.machine.AddSharedProbeTargets(list, writer, passedWorkers)
		return list, nil
	})
}
