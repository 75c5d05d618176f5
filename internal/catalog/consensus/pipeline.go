package consensus

import "time"

const (
	// pipelineInterval is the longest time for which an operation waits for the previous one. In one data center the
	// previous one usually ends sooner, and all that arrived meanwhile shares the next. Over a long distance, operations overlap.
	// See journal/raft-pipeline.md.
	pipelineInterval = 2 * time.Millisecond
	// maxPipelineDepth fills a round trip of half a second.
	maxPipelineDepth = 256
)

// pipeline decides when a stage starts its next operation. It is guarded by Node.mu.
type pipeline struct {
	// operationCount and byteCount cover the operations in flight.
	operationCount, byteCount int
	lastStartTime             time.Time
	isScheduled               bool
}

func (p *pipeline) startOperation(byteCount int) {
	p.operationCount, p.byteCount, p.lastStartTime = p.operationCount+1, p.byteCount+byteCount, time.Now()
}

func (p *pipeline) endOperation(byteCount int) {
	p.operationCount, p.byteCount = p.operationCount-1, p.byteCount-byteCount
}

// admitOperationLocked reports whether p may start an operation. If not, the caller
// asks again when an operation ends, and when retry is called under the mutex.
func (r *replica) admitOperationLocked(p *pipeline, retry func()) bool {
	if p.operationCount >= maxPipelineDepth || p.byteCount >= maxInflightBytes {
		return false
	}
	delay := pipelineInterval - time.Since(p.lastStartTime)
	if p.operationCount == 0 || delay <= 0 {
		return true
	}
	r.scheduleLocked(&p.isScheduled, delay, retry)
	return false
}

// scheduleLocked runs action under the mutex after delay, unless *isScheduled says that an earlier call still waits.
func (r *replica) scheduleLocked(isScheduled *bool, delay time.Duration, action func()) {
	if *isScheduled {
		return
	}
	*isScheduled = true
	r.tasks.Go(func() {
		time.Sleep(delay)
		r.withLockIfRunning(func() {
			*isScheduled = false
			action()
		})
	})
}
