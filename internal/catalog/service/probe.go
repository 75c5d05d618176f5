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
)

// probingWriters is the leader's record of the writers that are running rounds of probes. The zero probingWriters is ready for use.
//
// A sample covers only a part of a large zone. Few writers get short intervals, and many share what their different samples find.
type probingWriters struct {
	mu   sync.Mutex
	byID map[snapshot.WorkerID]probingWriter
}

type probingWriter struct {
	expiryTime time.Time
	zone       string
	// passedWorker is that of the last catalog.ProbeTargetRequest.
	passedWorker *snapshot.WorkerID
}

// recordRequest returns the delay before the writer's next request, and the sorted workers that have passed for a writer in zone.
func (w *probingWriters) recordRequest(request *catalog.ProbeTargetRequest, zone string) (interval time.Duration, passedWorkers []snapshot.WorkerID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byID == nil {
		w.byID = map[snapshot.WorkerID]probingWriter{}
	}
	now, requester := time.Now(), request.Incarnation.Worker
	maps.DeleteFunc(w.byID, func(id snapshot.WorkerID, writer probingWriter) bool {
		return id == requester || now.After(writer.expiryTime)
	})
	interval = max(time.Second, time.Duration(len(w.byID)+1)*time.Second/maxProbeRoundRate)
	w.byID[requester] = probingWriter{expiryTime: now.Add(interval + maxProbeRoundTime), zone: zone, passedWorker: request.PassedWorker}
	for _, writer := range w.byID {
		if writer.zone == zone && writer.passedWorker != nil {
			passedWorkers = append(passedWorkers, *writer.passedWorker)
		}
	}
	slices.Sort(passedWorkers)
	return interval, slices.Compact(passedWorkers)
}

func (s *Service) listProbeTargets(_ context.Context, request *catalog.ProbeTargetRequest) (*catalog.ProbeTargetList, error) {
	return readLocal(s, func(kv.Reader) (*catalog.ProbeTargetList, error) {
		list, zone, err := s.machine.ListProbeTargets(request)
		if err != nil {
			return nil, err
		}
		interval, passedWorkers := s.probingWriters.recordRequest(request, zone)
		list.IntervalMilliseconds = uint32(interval.Milliseconds())
		s.machine.AddSharedProbeTargets(list, request.Incarnation.Worker, passedWorkers)
		return list, nil
	})
}
