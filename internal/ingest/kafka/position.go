package kafka

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

// position is the digest of a partition's load. An offset alone does not identify a message,
// because a broker that has lost the end of its log gives the same offsets to other messages.
type position struct {
	// NextOffset is that of the first message that is not stored.
	NextOffset int64 `json:"n,omitempty"`
	// LeaderEpoch is that of the leader that has served the messages before NextOffset.
	LeaderEpoch int32 `json:"e,omitempty"`
	// First identifies the first stored message. Last identifies the last entry before NextOffset, which may be aborted or a
	// transaction marker: a log that still has an earlier entry may have lost the offsets after it. Each is nil if there is none.
	First *messageID `json:"f,omitempty"`
	Last  *messageID `json:"l,omitempty"`
	// Dialect applies only to a consumer whose options have the digest OptionsDigest.
	Dialect       logformat.Dialect `json:"d,omitzero"`
	OptionsDigest string            `json:"o,omitempty"`
}

// messageID has the offset of a message, and a hash of its time, key and value.
type messageID [2]int64

func newMessageID(message *kgo.Record) *messageID {
	hash := xxh3.HashSeed(message.Value, xxh3.HashSeed(message.Key, uint64(message.Timestamp.UnixMilli())))
	return &messageID{message.Offset, int64(hash)}
}

func (id *messageID) getOffset() int64 { return id[0] }

// advanceTo does nothing unless nextOffset is beyond the position. last is nil if compaction has removed all entries in between.
func (p *position) advanceTo(nextOffset int64, last *messageID, leaderEpoch int32) {
	if nextOffset > p.NextOffset {
		p.NextOffset, p.Last, p.LeaderEpoch = nextOffset, cmp.Or(last, p.Last), leaderEpoch
	}
}

func (p *position) encode() string {
	encoded, _ := json.Marshal(p) // No field can fail.
	return string(encoded)
}

// isOverwritten reports whether the log has another message at the offset of id, which may be nil.
// A message that retention or compaction has removed proves nothing.
func (l *partitionLog) isOverwritten(ctx context.Context, id *messageID) (bool, error) {
	if id == nil {
		return false, nil
	}
	current, err := l.readMessageID(ctx, id.getOffset())
	return current != nil && *current != *id, err
}

// reconcilePosition returns stored and "" if the log continues it. Otherwise it describes the messages that may
// be missing, and returns a position from which no message is stored twice. That position needs the same check.
func (l *partitionLog) reconcilePosition(ctx context.Context, stored position) (_ position, gap string, err error) {
	next := stored
	startOffset, err := l.listOffset(ctx, earliestTimestamp)
	if err != nil {
		return next, "", err
	} else if startOffset > stored.NextOffset {
		next.NextOffset, next.LeaderEpoch = startOffset, l.leaderEpoch
		return next, fmt.Sprintf("the broker deleted offsets %d to %d before they were stored", stored.NextOffset, startOffset-1), nil
	}
	validOffset, endOffset, isIntact, err := l.findValidOffset(ctx, stored)
	if err != nil || isIntact {
		return next, "", err
	}
	isReplaced, err := l.isOverwritten(ctx, stored.First)
	if err != nil {
		return next, "", err
	}
	if stored.First == nil || isReplaced || endOffset <= stored.First.getOffset() {
		return position{}, fmt.Sprintf("the log was replaced by one without any stored message, so its old messages from offset %d on are missing", stored.NextOffset), nil
	}
	next.NextOffset, next.LeaderEpoch = validOffset, l.leaderEpoch
	if next.Last, err = l.readMessageID(ctx, validOffset-1); err != nil {
		return next, "", err
	}
	return next, fmt.Sprintf("the log was truncated after offset %d had been stored; its old messages after that are missing, and so are any new ones before offset %d",
		stored.NextOffset-1, validOffset), nil
}

// findValidOffset returns the lowest offset, up to stored.NextOffset, from which the log is proven to have
// no stored message. isIntact means that nothing shows a truncation. endOffset is the high watermark.
func (l *partitionLog) findValidOffset(ctx context.Context, stored position) (validOffset, endOffset int64, isIntact bool, err error) {
	if endOffset, err = l.listOffset(ctx, latestTimestamp); err != nil {
		return 0, 0, false, err
	}
	validOffset = stored.NextOffset
	if endOffset < validOffset {
		// The high watermark of a new leader can lag. Only a refused fetch proves that the log itself is shorter.
		if _, err := l.fetchBatches(ctx, stored.NextOffset, 1, 0); isOutOfRange(err) {
			validOffset = endOffset
		} else if err != nil {
			return 0, 0, false, err
		}
	}
	if stored.NextOffset > 0 && stored.LeaderEpoch >= 0 && stored.LeaderEpoch < l.leaderEpoch {
		epochEnd, err := l.findEpochEnd(ctx, stored.LeaderEpoch)
		if err != nil {
			return 0, 0, false, err
		} else if epochEnd >= 0 {
			validOffset = min(validOffset, epochEnd)
		}
	}
	isOverwritten, err := l.isOverwritten(ctx, stored.Last)
	return validOffset, endOffset, validOffset == stored.NextOffset && !isOverwritten, err
}
