package simulation

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/server/worker"
)

// event orders what clients do and see. The zero event has not happened.
type event uint64

func (e event) isBefore(other event) bool { return e != 0 && e < other }

// sentBatch is one batch, however often it is sent. Only its events and id change.
type sentBatch struct {
	number  int
	records []record
	request writeRequest
	// id is the batch ID of the first acknowledgement.
	id string
	// wasStoredAsNew is set by an acknowledgement that does not say "duplicate".
	wasStoredAsNew                         bool
	sent, acknowledged                     event
	retractionSent, retractionAcknowledged event
}

// answer is the reply to one query.
type answer struct {
	query          *query
	snapshot       snapshot.ID
	rows           [][]string
	started, ended event
	// isReplay means that the client named the snapshot.
	isReplay bool
}

// history is what clients have sent and received.
type history struct {
	cluster *cluster

	mu        sync.Mutex
	lastEvent event
	batches   []*sentBatch
	answers   []answer
}

func (h *history) nextEventLocked() event {
	h.lastEvent++
	return h.lastEvent
}

func (h *history) nextEvent() event {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.nextEventLocked()
}

// recordEvent sets *field to now, unless it has happened already.
func (h *history) recordEvent(field *event) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if *field == 0 {
		*field = h.nextEventLocked()
	}
}

// addBatch returns a new batch, whose identity the caller may change before it sends it.
func (h *history) addBatch(random *rand.Rand) *sentBatch { return h.addDrawnBatch(random, drawRecords) }

func (h *history) addDrawnBatch(random *rand.Rand, draw func(random *rand.Rand, batch int) []record) *sentBatch {
	h.mu.Lock()
	defer h.mu.Unlock()
	added := &sentBatch{number: len(h.batches), records: draw(random, len(h.batches))}
	added.request = writeRequest{Identity: worker.Identity{Key: formatKey(added.number)}, CSV: encodeCSV(added.records)}
	h.batches = append(h.batches, added)
	return added
}

func (h *history) recordAcknowledgement(batch *sentBatch, result *worker.BatchResult) {
	h.recordEvent(&batch.acknowledged)
	h.mu.Lock()
	defer h.mu.Unlock()
	switch report := h.cluster.reportViolation; {
	case int(result.RecordCount) != len(batch.records):
		report(checkAcknowledgement, "batch %d has %d records, but %d were acknowledged", batch.number, len(batch.records), result.RecordCount)
	case batch.id != "" && batch.id != result.Batch.String():
		report(checkExactlyOnce, "batch %d was acknowledged as %s and as %s", batch.number, batch.id, result.Batch.String())
	case batch.wasStoredAsNew && !result.Duplicate:
		report(checkExactlyOnce, "batch %d was acknowledged as new twice", batch.number)
	case batch.id == "" && slices.ContainsFunc(h.batches, func(other *sentBatch) bool { return other.id == result.Batch.String() }):
		report(checkIdentifiers, "batch ID %s was issued twice", result.Batch.String())
	}
	batch.id, batch.wasStoredAsNew = result.Batch.String(), batch.wasStoredAsNew || !result.Duplicate
}

func (h *history) recordAnswer(received answer) {
	h.mu.Lock()
	defer h.mu.Unlock()
	received.ended = h.nextEventLocked()
	h.answers = append(h.answers, received)
}

// drawAcknowledgedBatch returns a batch with its ID, or nil if the drawn one is not acknowledged.
func (h *history) drawAcknowledgedBatch(random *rand.Rand) (*sentBatch, string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.batches) > 0 {
		if batch := drawElement(random, h.batches); batch.id != "" {
			return batch, batch.id
		}
	}
	return nil, ""
}

// drawSnapshot returns the snapshot of an earlier answer, or 0.
func (h *history) drawSnapshot(random *rand.Rand) snapshot.ID {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.answers) == 0 {
		return 0
	}
	return drawElement(random, h.answers).snapshot
}

// getRetraction reports how far the retraction of batch has got.
func (h *history) getRetraction(batch *sentBatch) (isSent, isAcknowledged bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return batch.retractionSent != 0, batch.retractionAcknowledged != 0
}
