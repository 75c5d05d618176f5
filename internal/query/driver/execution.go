package driver

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/query/collective"
)

// execution is one query on its driver.
type execution struct {
	service     *Service
	request     *Request
	directory   *collective.Directory
	root        *collective.Root
	arrivalTime time.Time
	// extents overlap the query's window, and whole is all their records.
	extents []*extentView
	whole   dataset
	// cache is nil unless the rounds on whole use cached results.
	cache *cacheUse

	mu struct {
		sync.Mutex
		reply Reply
	}
}

// dataset is the records that a round reads.
type dataset struct {
	parts       []collective.Part
	recordCount uint64
	// taskCount is at least 1, and largestTask is the most records on one preferred replica.
	taskCount   int
	largestTask uint64
	// maxSpanCount is the most spans on one preferred replica. Each request to a task lists its spans.
	maxSpanCount int
}

func newDataset(parts []collective.Part) dataset {
	data := dataset{parts: parts, largestTask: 1}
	// recordCounts and spanCounts are indexed by worker.
	var recordCounts []uint64
	var spanCounts []int
	for _, part := range parts {
		worker := int(part.Replicas[0])
		if worker >= len(recordCounts) {
			recordCounts = append(recordCounts, make([]uint64, worker+1-len(recordCounts))...)
			spanCounts = append(spanCounts, make([]int, worker+1-len(spanCounts))...)
		}
		recordCounts[worker] += part.RecordCount
		spanCounts[worker] += len(part.Spans)
		data.maxSpanCount = max(data.maxSpanCount, spanCounts[worker])
	}
	for _, recordCount := range recordCounts {
		data.recordCount += recordCount
		data.largestTask = max(data.largestTask, recordCount)
		data.taskCount += int(min(recordCount, 1))
	}
	data.taskCount = max(data.taskCount, 1)
	return data
}

// recordRound runs a round and adds its statistics to the reply.
func (e *execution) recordRound(round RoundStats, run func() ([][]byte, collective.Stats, error)) ([][]byte, error) {
	startTime := time.Now()
	partials, stats, err := run()
	round.Bytes, round.Elapsed = stats.Bytes, time.Since(startTime)
	round.Hedges, round.Duplicates = stats.HedgeCount, stats.DuplicateCount
	if stats.SlowestDuration > 0 {
		round.SlowestNode = e.directory.Peers[stats.SlowestWorker].Name
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	reply := &e.mu.reply
	reply.Total.Add(stats)
	if reply.RoundCount++; reply.RoundCount <= maxDetailedRounds {
		reply.Rounds = append(reply.Rounds, round)
		if e.request.IsProfiled {
			reply.Profile.Rounds = append(reply.Profile.Rounds, e.newRoundProfile(startTime, stats.Profile))
		}
	}
	return partials, err
}

func (e *execution) markCached() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.mu.reply.IsCached = true
}

// unknownReplyBytes selects the narrow tree, for a round whose results may have any size.
const unknownReplyBytes = math.MaxFloat32

// reduce runs a round through the tree. replyBytes estimates the size of one subtree's result.
func (e *execution) reduce(ctx context.Context, data dataset, round RoundStats, encoded []byte, replyBytes float64) ([][]byte, error) {
	if e.cache != nil && len(data.parts) == len(e.whole.parts) && len(data.parts) > 0 && &data.parts[0] == &e.whole.parts[0] {
		return e.reduceWithCache(ctx, round, encoded, replyBytes)
	}
	return e.reduceParts(ctx, data.parts, round, encoded, replyBytes)
}

func (e *execution) reduceParts(ctx context.Context, parts []collective.Part, round RoundStats, encoded []byte, replyBytes float64) ([][]byte, error) {
	reduce := e.root.Reduce
	if e.allowsDuplicates(float64(len(encoded)) + replyBytes) {
		reduce = e.root.ReduceWithDuplicates
	}
	isNarrow := e.service.config.RouteCosts.needsNarrowTree(float64(len(encoded)), replyBytes, e.directory.GetWidth(), getAvailableBytes(ctx))
	return e.recordRound(round, func() ([][]byte, collective.Stats, error) {
		return reduce(ctx, parts, encoded, isNarrow)
	})
}
