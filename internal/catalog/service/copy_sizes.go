package service

import (
	"context"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	// copySizeLifetime bounds the age of a size, which shrinks when the source turns its logs into segments.
	copySizeLifetime = 30 * time.Second
	// measurementTimeout bounds the delay of a repair plan by sources that do not answer.
	measurementTimeout      = time.Second
	maxParallelMeasurements = 64
)

type measuredSize struct {
	byteCount int64
	time      time.Time
}

// copySizeCache has the sizes of the extents whose copies must change, so a healthy cluster sends none. Only the repair step uses it.
type copySizeCache map[snapshot.ExtentID]measuredSize

// measureCopies updates s.copySizes, and returns its sizes. It lacks those that a source has never reported.
func (s *Service) measureCopies(ctx context.Context, extentsBySource map[snapshot.WorkerID][]snapshot.ExtentID) catalog.CopySizes {
	previous, requests := s.copySizes, map[snapshot.WorkerID][]snapshot.ExtentID{}
	s.copySizes = copySizeCache{}
	for source, extents := range extentsBySource {
		for _, extent := range extents {
			size, isKnown := previous[extent]
			if isKnown {
				s.copySizes[extent] = size
			}
			if !isKnown || time.Since(size.time) > copySizeLifetime {
				requests[source] = append(requests[source], extent)
			}
		}
	}
	s.requestCopySizes(ctx, requests)
	sizes := make(catalog.CopySizes, len(s.copySizes))
	for extent, size := range s.copySizes {
		sizes[extent] = size.byteCount
	}
	return sizes
}

// requestCopySizes adds the replies to s.copySizes. The next step asks a source that has not answered again.
func (s *Service) requestCopySizes(ctx context.Context, requests map[snapshot.WorkerID][]snapshot.ExtentID) {
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	var mu sync.Mutex
	calls := panics.NewErrorGroup()
	calls.SetLimit(maxParallelMeasurements)
	for id, worker := range s.GetRoster().Workers {
		extents := requests[snapshot.WorkerID(id)]
		if extents == nil {
			continue
		}
		calls.Go(func() error {
			reported, err := catalog.MeasureCopiesProcedure.Call(ctx, s.config.Consensus.Transport, worker.Peer, &extents)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			for extent, byteCount := range *reported {
				s.copySizes[extent] = measuredSize{byteCount: byteCount, time: time.Now()}
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		s.logger.Debug("cannot get the sizes of a worker's copies for a repair", "error", err)
	}
}

func (l *liveness) listCopyRefusals() state.CopyRefusals {
	refusals := state.CopyRefusals{}
	for id, health := range l.listHealth() {
		for _, extent := range health.RefusedExtents {
			refusals[extent] = append(refusals[extent], snapshot.WorkerID(id))
		}
	}
	return refusals
}
