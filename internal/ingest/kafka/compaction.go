package kafka

import (
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// controlAttribute marks a record batch with the marker of a transaction.
	controlAttribute = 0x20
	// batchPrefixBytes is the part of a record batch that its field Length omits.
	batchPrefixBytes = 12
	batchMagic       = 2
)

// cutAfterEmptiedMarker returns fetched up to the first marker from offset on that compaction has emptied, and whose producer has an aborted transaction.
// The decoder would not end the transaction there, and would drop the producer's later messages. The next fetch no longer lists it.
func cutAfterEmptiedMarker(fetched *kmsg.FetchResponseTopicPartition, offset int64) *kmsg.FetchResponseTopicPartition {
	var batch kmsg.RecordBatch
	hasProducerOfBatch := func(aborted kmsg.FetchResponseTopicPartitionAbortedTransaction) bool {
		return aborted.ProducerID == batch.ProducerID
	}
	for end := 0; len(fetched.AbortedTransactions) > 0 && end < len(fetched.RecordBatches); {
		if batch.ReadFrom(fetched.RecordBatches[end:]) != nil || batch.Magic != batchMagic || batch.Length <= 0 {
			break // The decoder handles a partial or damaged batch.
		}
		end += batchPrefixBytes + int(batch.Length)
		isEmptiedMarker := batch.Attributes&controlAttribute != 0 && batch.NumRecords == 0
		if isEmptiedMarker && batch.FirstOffset >= offset && slices.ContainsFunc(fetched.AbortedTransactions, hasProducerOfBatch) {
			cut := *fetched
			cut.RecordBatches = fetched.RecordBatches[:min(end, len(fetched.RecordBatches))]
			return &cut
		}
	}
	return fetched
}

// isCompacted reports whether the log has no entry from startOffset to before endOffset, but has a batch that reaches that end.
func (l *partitionLog) isCompacted(ctx context.Context, startOffset, endOffset int64) (bool, error) {
	for offset := startOffset; offset < endOffset; {
		batches, err := l.fetchBatches(ctx, offset, 1, 0)
		if isOutOfRange(err) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		options := kgo.ProcessFetchPartitionOpts{Offset: offset, KeepControlRecords: true}
		decoded, nextOffset := kgo.ProcessFetchPartition(options, batches, decompressor, nil)
		if len(decoded.Records) > 0 {
			return decoded.Records[0].Offset >= endOffset, nil
		} else if decoded.Err != nil || nextOffset <= offset {
			return false, nil
		}
		offset = nextOffset
	}
	return startOffset < endOffset, nil
}

// explainByCompaction clears c.hasDiverged if the log lacks all entries between those that it shares with stored and the end of the
// difference. A replica derives its epochs from the batches that it copies, so it lacks an epoch that compaction has emptied.
func (l *partitionLog) explainByCompaction(ctx context.Context, stored position, c *logComparison) error {
	startOffset, endOffset := max(c.startOffset, c.shared.storedEnd), stored.NextOffset
	if startOffset >= endOffset {
		return nil
	}
	if c.validEnd < stored.getKnownEnd() {
		endOffset = stored.getKnownEnd()
	}
	isCompacted, err := l.isCompacted(ctx, startOffset, endOffset)
	if isCompacted {
		c.hasDiverged, c.validEnd = false, stored.getKnownEnd()
	}
	return err
}
