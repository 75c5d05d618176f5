package kafka

import (
	"context"
	"fmt"

	"github.com/twmb/franz-go/pkg/kgo"
)

// logComparison is what a log shows about a position.
type logComparison struct {
	// startOffset is the start of the log, and highWatermark its end.
	startOffset, highWatermark int64
	// validEnd is the offset, up to position.getKnownEnd, before which neither the length nor the epochs of the log show a truncation.
	validEnd int64
	// last is the entry of position.Last, or nil unless the log has it.
	last   *kgo.Record
	shared sharedSpan
	// hasDiverged means that the log lacks a stored entry, or has one after the position.
	hasDiverged bool
}

// reconcilePosition returns the position in the leader's epoch, and "" if the log continues stored. Otherwise it describes the
// messages that may be missing, and returns a position from which no message is stored twice. That position needs the same check.
func (l *partitionLog) reconcilePosition(ctx context.Context, stored position) (next position, gap string, err error) {
	if len(stored.Spans) == 0 && stored.Last != nil && stored.Inherited == nil {
		stored.Inherited = &inheritedRange{Epoch: stored.LeaderEpoch, EndOffset: stored.NextOffset, First: stored.First}
	}
	comparison, err := l.comparePosition(ctx, stored)
	if err != nil {
		return next, "", err
	}
	next = stored
	switch {
	case comparison.hasDiverged:
		next, gap, err = l.leaveBranch(ctx, stored, comparison)
	case comparison.validEnd < stored.HighWatermark:
		next.HighWatermark = 0
		gap = fmt.Sprintf("the log was truncated, so its old messages from offset %d to %d are missing", comparison.validEnd, stored.HighWatermark-1)
	case 0 <= l.leaderEpoch && l.leaderEpoch < stored.LeaderEpoch:
		gap = fmt.Sprintf("the leader epoch went back from %d to %d, so any old messages from offset %d on are missing",
			stored.LeaderEpoch, l.leaderEpoch, comparison.validEnd)
	case comparison.startOffset > stored.NextOffset:
		next.NextOffset = comparison.startOffset
		gap = fmt.Sprintf("the broker deleted offsets %d to %d before they were stored", stored.NextOffset, comparison.startOffset-1)
	case len(stored.Spans) == 0 && comparison.last != nil: // Release 0.4.0 stored no spans.
		next.Spans = next.Spans.addEntries(comparison.last)
	}
	if err == nil && gap == "" {
		gap, err = l.skipInheritedRange(ctx, &next)
	}
	if err != nil {
		return next, "", err
	}
	if next.Inherited != nil && l.leaderEpoch < next.Inherited.Epoch { // A restored Kafka gives those epochs to new messages.
		next.Inherited = nil
	}
	next.LeaderEpoch = l.leaderEpoch
	next.EpochStart, err = l.findEpochStart(ctx)
	return next, gap, err
}

// skipInheritedRange returns a gap if it has moved the position beyond the part of moved.Inherited that the log has.
func (l *partitionLog) skipInheritedRange(ctx context.Context, moved *position) (gap string, err error) {
	if moved.Inherited == nil || moved.NextOffset >= moved.Inherited.EndOffset {
		return "", nil
	}
	end, err := l.findEpochEnd(ctx, moved.Inherited.Epoch)
	consumedEnd := min(end.offset, moved.Inherited.EndOffset)
	if err != nil || consumedEnd <= moved.NextOffset {
		return "", err
	}
	if isReplaced, err := l.isOverwritten(ctx, moved.Inherited.First); isReplaced || err != nil {
		return "", err
	}
	gap = fmt.Sprintf("offsets %d to %d are from before the upgrade of shardstat and were skipped, so any that the truncated log lacked are missing", moved.NextOffset, consumedEnd-1)
	moved.NextOffset = consumedEnd
	return gap, l.rereadLast(ctx, moved)
}

func (l *partitionLog) comparePosition(ctx context.Context, stored position) (c logComparison, err error) {
	if c.startOffset, err = l.listOffset(ctx, earliestTimestamp); err != nil {
		return c, err
	}
	if c.highWatermark, err = l.listOffset(ctx, latestTimestamp); err != nil {
		return c, err
	}
	if c.validEnd, err = l.findValidEnd(ctx, stored, c); err != nil {
		return c, err
	}
	if stored.Last != nil {
		if c.last, err = l.readEntry(ctx, stored.Last.getOffset()); err != nil {
			return c, err
		}
	}
	isOverwritten := c.last != nil && *newMessageID(c.last) != *stored.Last
	if isOverwritten {
		c.last = nil
	}
	spanCount := len(stored.Spans)
	if spanCount > 0 && c.last != nil && c.last.LeaderEpoch == stored.Spans[spanCount-1].Epoch {
		c.shared = sharedSpan{epochSpan: stored.Spans[spanCount-1], storedEnd: c.last.Offset + 1}
	}
	if c.shared, err = l.findSharedSpan(ctx, stored.Spans, c.shared, min(c.validEnd, stored.NextOffset)); err != nil {
		return c, err
	}
	// Only the epochs can show this if compaction has removed the entry at the offset of stored.Last.
	lacksLast := spanCount > 0 && stored.Last != nil && stored.Last.getOffset() >= max(c.startOffset, c.shared.storedEnd)
	c.hasDiverged = c.validEnd < stored.NextOffset || isOverwritten || lacksLast || c.shared.storedEnd > max(stored.NextOffset, c.startOffset)
	if c.hasDiverged && !isOverwritten {
		if err := l.explainByCompaction(ctx, stored, &c); err != nil {
			return c, err
		}
	}
	if c.hasDiverged || c.shared.storedEnd > 0 || spanCount < maxSpanCount {
		return c, nil
	}
	evictedEnd, err := l.findEpochEnd(ctx, stored.getLowestEpoch())
	c.hasDiverged = evictedEnd.isEpochAbsent && evictedEnd.offset > stored.NextOffset
	return c, err
}

// findValidEnd returns logComparison.validEnd, given the start and the end of the log.
func (l *partitionLog) findValidEnd(ctx context.Context, stored position, c logComparison) (int64, error) {
	validEnd := stored.getKnownEnd()
	if c.highWatermark < validEnd {
		// The high watermark of a new leader can lag. Only a refused fetch proves that the log itself is shorter.
		if _, err := l.fetchBatches(ctx, validEnd, 1, 0); isOutOfRange(err) {
			validEnd = c.highWatermark
		} else if err != nil {
			return 0, err
		}
	}
	branchEnd, err := l.findBranchEnd(ctx, stored)
	return min(validEnd, max(branchEnd, c.startOffset)), err
}

// findBranchEnd returns the offset from which the epochs show the log to differ from that of stored.LeaderEpoch, or stored.getKnownEnd.
func (l *partitionLog) findBranchEnd(ctx context.Context, stored position) (int64, error) {
	knownEnd, start := stored.getKnownEnd(), stored.EpochStart
	end, err := l.findEpochEnd(ctx, stored.LeaderEpoch)
	if !end.isEpochAbsent || start == nil || knownEnd < start.Offset {
		return end.getOffsetOr(knownEnd), err
	}
	// An epoch in which nothing was written is absent after a clean election too, but the epoch before it is not.
	if end, err = l.findEpochEnd(ctx, start.PreviousEpoch); end.isEpochAbsent {
		return min(stored.NextOffset, start.Offset-1), err
	}
	return min(start.Offset, end.getOffsetOr(knownEnd)), err
}

// leaveBranch is reconcilePosition for a log that has diverged from stored.
func (l *partitionLog) leaveBranch(ctx context.Context, stored position, c logComparison) (next position, gap string, err error) {
	next = stored
	next.HighWatermark = 0
	isReplaced := false
	if c.shared.storedEnd > 0 {
		err = l.moveToSharedSpan(ctx, &next, c.shared)
	} else {
		isReplaced, err = l.skipForgottenEpochs(ctx, &next, c)
	}
	if isReplaced {
		gap = fmt.Sprintf("the log was replaced by one without any stored message, so its old messages from offset %d on are missing", stored.NextOffset)
		return position{Spans: stored.Spans, Inherited: stored.Inherited, TopicID: stored.TopicID}, gap, err
	}
	return next, fmt.Sprintf("the log was truncated after offset %d had been stored; its old messages after that are missing, and so are any new ones before offset %d",
		stored.NextOffset-1, next.NextOffset), err
}

func (l *partitionLog) moveToSharedSpan(ctx context.Context, moved *position, shared sharedSpan) error {
	if shared.Epoch == l.leaderEpoch { // The leader gives the lost offsets of its own epoch to new messages.
		shared.EndOffset = shared.storedEnd
	}
	moved.NextOffset, moved.Spans = shared.storedEnd, moved.Spans.makeCurrent(shared.epochSpan)
	return l.rereadLast(ctx, moved)
}

// skipForgottenEpochs moves to a log that has none of moved.Spans, but may have messages of epochs that were evicted, or
// that release 0.4.0 has consumed. isReplaced means instead that the log has no stored message at all.
func (l *partitionLog) skipForgottenEpochs(ctx context.Context, moved *position, c logComparison) (isReplaced bool, err error) {
	abandonedOffset := moved.NextOffset
	end, err := l.findEpochEnd(ctx, moved.getLowestEpoch())
	if err != nil {
		return false, err
	}
	moved.NextOffset = end.getOffsetOr(c.validEnd)
	if !end.isEpochAbsent {
		moved.NextOffset = min(moved.NextOffset, abandonedOffset)
	} else if len(moved.Spans) == maxSpanCount {
		moved.Last = nil // It gets no span, so that each evicted epoch stays below those of all spans.
		return false, nil
	}
	isOverwritten, err := l.isOverwritten(ctx, moved.First)
	if err != nil || isOverwritten || moved.First == nil || c.highWatermark <= moved.First.getOffset() {
		return true, err
	}
	if err := l.rereadLast(ctx, moved); err != nil || moved.Last == nil {
		return false, err
	}
	// Nothing tells how much of this epoch was consumed on the abandoned branch, so all of that branch counts.
	if current := moved.Spans[len(moved.Spans)-1]; current.Epoch < l.leaderEpoch {
		current.EndOffset = max(current.EndOffset, abandonedOffset)
		moved.Spans = moved.Spans.makeCurrent(current)
	}
	return false, nil
}

// rereadLast makes moved.Last and the last of moved.Spans describe the entry before moved.NextOffset.
func (l *partitionLog) rereadLast(ctx context.Context, moved *position) error {
	last, err := l.readEntry(ctx, moved.NextOffset-1)
	if last == nil {
		moved.Last = nil
		return err
	}
	moved.Last = newMessageID(last)
	if count := len(moved.Spans); count == 0 || moved.Spans[count-1].Epoch != last.LeaderEpoch || moved.Spans[count-1].EndOffset <= last.Offset {
		moved.Spans = moved.Spans.addEntries(last)
	}
	return nil
}
