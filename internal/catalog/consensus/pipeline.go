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
	// An operation that a query waits for is in both classes, and waits only for those of urgent.
	all, urgent operationClass
	// byteCount covers the operations in flight.
	byteCount int
}

// operationClass describes the operations of one priority.
type operationClass struct {
	inFlightCount int
	lastStartTime time.Time
	isScheduled   bool
}

func (p *pipeline) startOperation(byteCount int, isUrgent bool) {
	p.byteCount += byteCount
	p.all.inFlightCount++
	p.all.lastStartTime = time.Now()
	if isUrgent {
		p.urgent.inFlightCount++
		p.urgent.lastStartTime = p.all.lastStartTime
	}
}

func (p *pipeline) endOperation(byteCount int, isUrgent bool) {
	p.byteCount -= byteCount
	p.all.inFlightCount--
	if isUrgent {
		p.urgent.inFlightCount--
	}
}

// admitOperationLocked reports whether p may start an operation. If not, the caller
// asks again when an operation ends, and when retry is called under the mutex.
func (r *replica) admitOperationLocked(p *pipeline, isUrgent bool, retry func()) bool {
	if p.all.inFlightCount >= maxPipelineDepth || p.byteCount >= maxInflightBytes {
		return false
	}
	class := &p.all
	if isUrgent {
		class = &p.urgent
	}
	delay := pipelineInterval - time.Since(class.lastStartTime)
	if class.inFlightCount == 0 || delay <= 0 {
		return true
	}
	r.scheduleLocked(&class.isScheduled, delay, retry)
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
