package driver

import (
	"context"

	"github.com/shardstat/shardstat/internal/query/collective"
)

// A round may have duplicate tasks if its leaves' messages are at most 1/duplicateRawBytesDivisor of the raw size of the records.
// Even if every task of several rounds is sent twice, a query that is close to the limit of 1% then stays below it.
const (
	duplicateRawBytesDivisor = 4000
	// envelopeBytes approximates a request and a reply without the operation and the result.
	envelopeBytes = 200
)

// allowsDuplicates reports whether a round whose operation and result have messageBytes may have duplicate tasks.
func (e *execution) allowsDuplicates(messageBytes float64) bool {
	if messageBytes >= unknownReplyBytes {
		return false
	}
	roundBytes := (messageBytes + envelopeBytes) * float64(e.whole.taskCount)
	rawBytes := float64(e.whole.recordCount * e.request.RecordBytes)
	return e.service.config.DuplicatesIgnoreRawBytes || roundBytes*duplicateRawBytesDivisor <= rawBytes
}

// exchangeFunc is collective.Root.Exchange, with or without duplicates.
type exchangeFunc func(ctx context.Context, parts []collective.Part, operations [][]byte, verifierCount int) ([][]byte, collective.Stats, error)

// minDuplicatedExchangeTasks gives each relay enough leaves to tell a late one. In smaller grids, duplicates mostly lost, and delayed the relays.
const minDuplicatedExchangeTasks = 64

// allowsExchangeDuplicates takes the size of one task's results for all operations together.
func (e *execution) allowsExchangeDuplicates(operations [][]byte, resultBytes float64) bool {
	messageBytes := resultBytes
	for _, operation := range operations {
		messageBytes += float64(len(operation) + envelopeBytes)
	}
	return e.whole.taskCount >= minDuplicatedExchangeTasks && e.allowsDuplicates(messageBytes)
}

func (e *execution) chooseExchange(operations [][]byte, resultBytes float64) exchangeFunc {
	if e.allowsExchangeDuplicates(operations, resultBytes) {
		return e.root.ExchangeWithDuplicates
	}
	return e.root.Exchange
}
