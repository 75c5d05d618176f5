package kafka

import (
	"context"
	"encoding/json"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

// position is the digest of a partition's load. An offset alone does not identify a message,
// because a broker that has lost the end of its log gives the same offsets to other messages.
type position struct {
	// NextOffset is that of the first message that is not stored.
	NextOffset int64 `json:"n,omitempty"`
	// LeaderEpoch is that of the last leader whose log has continued the position. EpochStart is nil if that leader could not tell it.
	LeaderEpoch int32       `json:"e,omitempty"`
	EpochStart  *epochStart `json:"s,omitempty"`
	// HighWatermark is the highest that a leader of this branch has reported, or 0 unless that is beyond NextOffset.
	HighWatermark int64      `json:"h,omitempty"`
	Spans         epochSpans `json:"p,omitempty"`
	// Inherited is what release 0.4.0 had consumed, without Spans. It is nil for a later partition.
	Inherited *inheritedRange `json:"i,omitempty"`
	// TopicID is the hash of the ID of a topic that was first consumed without one, so that its load's ID lacks it.
	TopicID string `json:"t,omitempty"`
	// First identifies the first stored message. Last identifies the last entry before NextOffset, which may be aborted or a
	// transaction marker: a log that still has an earlier entry may have lost the offsets after it. Each is nil if there is none.
	First *messageID `json:"f,omitempty"`
	Last  *messageID `json:"l,omitempty"`
	// Dialect applies only to a consumer whose options have the digest OptionsDigest.
	Dialect       logformat.Dialect `json:"d,omitzero"`
	OptionsDigest string            `json:"o,omitempty"`
	// DialectLead is the number of records by which Dialect leads the others, or 0 once it is final. DialectVoteCount records have voted so far.
	DialectLead      int `json:"v,omitempty"`
	DialectVoteCount int `json:"c,omitempty"`
}

// inheritedRange counts as consumed on every branch: the entries before EndOffset whose epoch is at most Epoch.
type inheritedRange struct {
	Epoch     int32 `json:"e"`
	EndOffset int64 `json:"n"`
	// First shows whether a log has any of them.
	First *messageID `json:"f,omitempty"`
}

// messageID has the offset of a message, and a hash of its time, key and value.
type messageID [2]int64

func newMessageID(message *kgo.Record) *messageID {
	hash := xxh3.HashSeed(message.Value, xxh3.HashSeed(message.Key, uint64(message.Timestamp.UnixMilli())))
	return &messageID{message.Offset, int64(hash)}
}

func (id *messageID) getOffset() int64 { return id[0] }

// advanceTo does nothing unless nextOffset is beyond the position. entries are consumed on the way, and compaction may have left none.
func (p *position) advanceTo(nextOffset int64, entries []*kgo.Record) {
	if nextOffset <= p.NextOffset {
		return
	}
	p.NextOffset, p.Spans = nextOffset, p.Spans.addEntries(entries...)
	if len(entries) > 0 {
		p.Last = newMessageID(entries[len(entries)-1])
	}
}

// getKnownEnd returns the offset before which the branch is known to have had committed messages.
func (p *position) getKnownEnd() int64 { return max(p.NextOffset, p.HighWatermark) }

func (p *position) getLowestEpoch() int32 {
	lowestEpoch := p.LeaderEpoch
	for _, span := range p.Spans {
		lowestEpoch = min(lowestEpoch, span.Epoch)
	}
	return lowestEpoch
}

func (p *position) observeHighWatermark(highWatermark int64) {
	p.HighWatermark = max(p.HighWatermark, highWatermark)
	if p.HighWatermark <= p.NextOffset {
		p.HighWatermark = 0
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
	current, err := l.readEntry(ctx, id.getOffset())
	return current != nil && *newMessageID(current) != *id, err
}
