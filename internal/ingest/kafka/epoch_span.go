package kafka

import (
	"cmp"
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"
)

// Each entry of a log has the epoch of the leader that wrote it, and two logs with the same epoch at one offset are equal
// up to there (KIP-101). Unclean elections make a tree of logs, and can return to a branch that was abandoned. The end of what
// was consumed of each epoch therefore tells, for any branch, the offset after its last stored message (KIP-279).

// maxSpanCount bounds the size of a position, which each commit has twice.
const maxSpanCount = 8

// epochSpan is the consumed entries that one leader has written.
type epochSpan struct {
	// Epoch is -1 for the message formats before Kafka 0.11.
	Epoch int32 `json:"e"`
	// First shows whether a log has this span, or has reused Epoch, as it does after a restore of Kafka.
	First     messageID `json:"f"`
	EndOffset int64     `json:"n"`
}

// epochSpans has at most one span for each epoch. The last span is that of the current branch.
type epochSpans []epochSpan

// addEntries returns the spans after entries, which continue the current branch. It does not modify s.
func (s epochSpans) addEntries(entries ...*kgo.Record) epochSpans {
	s = slices.Clone(s)
	for _, entry := range entries {
		if len(s) == 0 || s[len(s)-1].Epoch != entry.LeaderEpoch || s[len(s)-1].First.getOffset() >= entry.Offset {
			s = s.makeCurrent(epochSpan{Epoch: entry.LeaderEpoch, First: *newMessageID(entry)})
		}
		s[len(s)-1].EndOffset = entry.Offset + 1
	}
	return s
}

// makeCurrent returns the spans with current as the last. It evicts the lowest epoch, which precedes all others in any log. It does not modify s.
func (s epochSpans) makeCurrent(current epochSpan) epochSpans {
	others := slices.DeleteFunc(slices.Clone(s), func(span epochSpan) bool { return span.Epoch == current.Epoch })
	slices.SortFunc(others, func(a, b epochSpan) int { return cmp.Compare(a.Epoch, b.Epoch) })
	return append(others[max(0, len(others)+1-maxSpanCount):], current)
}

// sharedSpan is the span that has the last stored entry of a log.
type sharedSpan struct {
	epochSpan
	// storedEnd is the offset after that entry. It is 0 if the log has no span.
	storedEnd int64
}

// findSharedSpan returns known unless the log has more of one of spans. defaultEnd is the end of an epoch that the broker cannot tell.
func (l *partitionLog) findSharedSpan(ctx context.Context, spans epochSpans, known sharedSpan, defaultEnd int64) (sharedSpan, error) {
	for _, span := range slices.Backward(spans) {
		if span.EndOffset <= known.storedEnd {
			continue
		}
		end, err := l.findEpochEnd(ctx, span.Epoch)
		if err != nil {
			return known, err
		}
		storedEnd := min(span.EndOffset, end.getOffsetOr(defaultEnd))
		if end.isEpochAbsent || storedEnd <= max(known.storedEnd, span.First.getOffset()) {
			continue
		}
		isReused, err := l.isOverwritten(ctx, &span.First)
		if err != nil {
			return known, err
		}
		if !isReused {
			known = sharedSpan{epochSpan: span, storedEnd: storedEnd}
		}
	}
	return known, nil
}
