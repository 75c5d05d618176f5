package replication

import (
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/schema"
)

const (
	// A group takes batches while it is below maxGroupBytes and maxGroupBatches,
	// and while their load ranges, which can be long, keep the commit below Raft's limit.
	maxGroupBytes     = 4 << 20
	maxGroupBatches   = 1024
	maxGroupLoadBytes = 64 << 10
	// maxStripedGroups is the number of groups that a hot shard has in flight.
	maxStripedGroups = 16
	// maxStripedGroupBytes replaces maxGroupBytes for a hot shard. A group is the unit
	// of interleaving, so small ones divide a short time window evenly among the stripes.
	maxStripedGroupBytes = 256 << 10
)

type shardKey struct {
	table schema.TableID
	shard string
	// isFuture separates the batches that have a record beyond maxRecordLead. Such a record keeps
	// its extent on disk, and makes every time window up to it read the extent.
	isFuture bool
	// isConditional and hasRejectIDs separate the batches with those fields of an AppendRequest. The
	// catalog lists such batches as spans of their extents, which other batches in between would split.
	isConditional, hasRejectIDs bool
	// isPastDay separates, by pastDay, the batches that are over a day older than an earlier one; see past_days.go.
	isPastDay bool
	pastDay   int64
}

// shardWriter divides one shard's batches into groups, and hands each to a stream.
// Batches that arrive while the streams are busy form the next group, so an idle
// writer adds no delay and a busy one shares each fsync and commit.
//
// The node's mutex guards all fields. len(queue) > 0 implies runningCount > 0.
type shardWriter struct {
	node *Node
	key  shardKey

	queue        []*pendingBatch
	runningCount int
	running      panics.WaitGroup
	// primaryStream is the only stream while stripeCount is 0. Otherwise groups go round-robin
	// to stripes[:stripeCount], so that any time window is spread over all of them.
	primaryStream           *stream
	stripes                 []*stream
	stripeCount, nextStripe int
	// checkUntil is the time until which identities are checked before each append.
	checkUntil time.Time
	// newestDay is the highest day of a batch so far, or noDay. lastBatchTime is when the last one was queued.
	newestDay     int64
	lastBatchTime time.Time
}

func (n *Node) enqueueBatch(key shardKey, pending *pendingBatch) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.writers == nil {
		n.finishBatch(pending, AppendResult{}, n.newClosedError())
		return
	}
	writer := n.selectWriterLocked(key, getDay(pending.maxTime))
	writer.queue = append(writer.queue, pending)
	writer.startGroupsLocked()
}

func (n *Node) addWriterLocked(key shardKey) *shardWriter {
	writer := &shardWriter{node: n, key: key, newestDay: noDay}
	writer.primaryStream = &stream{writer: writer}
	n.writers[key] = writer
	return writer
}

func (w *shardWriter) startGroupsLocked() {
	for len(w.queue) > 0 {
		idleStream := w.findIdleStreamLocked()
		if idleStream == nil {
			return
		}
		size := findGroupSize(w.queue, idleStream.isStripe)
		group := slices.Clone(w.queue[:size])
		w.queue = slices.Delete(w.queue, 0, size)
		idleStream.isBusy = true
		w.runningCount++
		w.running.Add(1)
		w.node.goroutines.Go(func() {
			defer w.running.Done()
			idleStream.writeGroupAndRecover(group)
			w.node.mu.Lock()
			defer w.node.mu.Unlock()
			idleStream.isBusy = false
			w.runningCount--
			w.startGroupsLocked()
		})
	}
}

func (w *shardWriter) findIdleStreamLocked() *stream {
	if w.stripeCount == 0 && !w.primaryStream.isBusy {
		return w.primaryStream
	}
	if w.runningCount >= maxStripedGroups {
		return nil
	}
	for range w.stripeCount {
		index := w.nextStripe % w.stripeCount
		w.nextStripe = index + 1
		if index == len(w.stripes) {
			w.stripes = append(w.stripes, &stream{writer: w, isStripe: true})
		}
		if !w.stripes[index].isBusy {
			return w.stripes[index]
		}
	}
	return nil
}

// findGroupSize returns the number of batches, at least 1, that form the next group of queue.
// They have one table definition, and none is over a day newer than the first that has a time.
func findGroupSize(queue []*pendingBatch, isStriped bool) int {
	firstDay := int64(noDay)
	groupBytes, loadBytes, maxBytes := 0, 0, maxGroupBytes
	if isStriped {
		maxBytes = maxStripedGroupBytes
	}
	for index, pending := range queue {
		groupBytes += len(pending.encoded)
		if load := pending.summary.Identity.Load; load != nil {
			loadBytes += load.CountBytes()
		}
		isFull := groupBytes > maxBytes || loadBytes > maxGroupLoadBytes || index == maxGroupBatches
		batchDay := getDay(pending.maxTime)
		if index > 0 && (isFull || pending.definition != queue[0].definition || isPastDay(firstDay, batchDay)) {
			return index
		}
		if firstDay == noDay {
			firstDay = batchDay
		}
	}
	return len(queue)
}
