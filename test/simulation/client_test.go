package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/server/worker"
)

const (
	writeTimeout = 3 * time.Second
	queryTimeout = 4 * time.Second
)

// retryableCodes is every error that a fault may cause for a valid request.
var retryableCodes = []errcode.Code{
	errcode.Unreachable, errcode.Timeout, errcode.Canceled, errcode.Overloaded,
	errcode.ShardUnavailable, errcode.CatalogUnavailable, errcode.DiskUnavailable,
}

func formatKey(batchNumber int) string { return fmt.Sprint("key-", batchNumber) }

func (c *cluster) checkError(operation string, err error, alsoAllowed errcode.Code) {
	code := errcode.Get(err)
	c.trace.record("%s: %s", operation, code)
	if err != nil && code != alsoAllowed && !slices.Contains(retryableCodes, code) {
		c.reportViolation(checkErrorCode, "%s failed with the final error %s: %v", operation, code, err)
	}
}

// sendBatch makes one attempt to write batch through a worker.
func (c *cluster) sendBatch(ctx context.Context, batch *sentBatch, through *machine) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	c.history.recordEvent(&batch.sent)
	_, wasRetracted := c.history.getRetraction(batch)
	result, err := writeProcedure.Call(ctx, c.client, newPeer(through.name), &batch.request)
	operation := fmt.Sprintf("write batch %d through %s", batch.number, through.name)
	if mayBeRetracted, _ := c.history.getRetraction(batch); mayBeRetracted && errcode.Get(err) == errcode.Conflict {
		c.checkError(operation, err, errcode.Conflict)
		return nil
	}
	if err == nil {
		if wasRetracted {
			c.reportViolation(checkRefusal, "batch %d was acknowledged after its retraction", batch.number)
		}
		c.history.recordAcknowledgement(batch, result)
		operation += fmt.Sprintf(" as %s, duplicate=%t", result.Batch.String(), result.Duplicate)
	}
	c.checkError(operation, err, errcode.SequenceGap)
	return err
}

// sendQuery makes one attempt to run a query, on a new snapshot if id is 0.
func (c *cluster) sendQuery(ctx context.Context, sent *query, id snapshot.ID, request queryRequest, through *machine) (*queryReply, error) {
	ctx, cancel := context.WithTimeout(ctx, max(request.Timeout, queryTimeout)+time.Second)
	defer cancel()
	if request.SQL = sent.sql; id != 0 {
		request.Snapshot = strconv.FormatUint(uint64(id), 10)
	}
	started := c.history.nextEvent()
	reply, err := queryProcedure.Call(ctx, c.client, newPeer(through.name), &request)
	operation := fmt.Sprintf("query %d through %s", slices.Index(c.queries, sent), through.name)
	if err == nil {
		if id != 0 && reply.Snapshot != id {
			c.reportViolation(checkReplay, "a query of snapshot %d read snapshot %d", id, reply.Snapshot)
		}
		c.history.recordAnswer(answer{query: sent, snapshot: reply.Snapshot, rows: reply.Rows, started: started, isReplay: id != 0})
		operation += fmt.Sprintf(" on snapshot %d", reply.Snapshot)
	}
	c.checkError(operation, err, "")
	return reply, err
}

// runWriter sends batches until ctx ends, each until it is acknowledged. A failed
// attempt moves to another worker. producer selects sequence numbers instead of keys.
func (c *cluster) runWriter(ctx context.Context, random *rand.Rand, producer string) {
	through := drawElement(random, c.workers)
	for sequence := uint64(0); sleep(ctx, drawDuration(random, 800*time.Millisecond)); sequence++ {
		batch := c.history.addBatch(random)
		if producer != "" {
			batch.request.Identity = worker.Identity{ProducerID: producer, ProducerSequence: sequence}
		}
		if random.IntN(8) == 0 {
			batch.request.Shard = "shared"
		}
		var hedge sync.WaitGroup
		if other := drawElement(random, c.workers); random.IntN(8) == 0 {
			hedge.Go(func() { _ = c.sendBatch(ctx, batch, other) }) // the history has the result
		}
		for c.sendBatch(ctx, batch, through) != nil && sleep(ctx, 200*time.Millisecond) {
			through = drawElement(random, c.workers)
		}
		hedge.Wait()
	}
}

// runReader sends queries until ctx ends. Some name an earlier snapshot, or a baseline method.
func (c *cluster) runReader(ctx context.Context, random *rand.Rand) {
	for sleep(ctx, drawDuration(random, 1600*time.Millisecond)) {
		var id snapshot.ID
		if random.IntN(4) == 0 {
			id = c.history.drawSnapshot(random)
		}
		request := queryRequest{NoCache: random.IntN(2) == 0, Method: drawElement(random, []string{"", "", "", "shuffle", "tput", "bisection"})}
		_, _ = c.sendQuery(ctx, drawElement(random, c.queries), id, request, drawElement(random, c.coordinators)) // the history has the result
	}
}

// runRepeater sends acknowledged batches again, and retracts a few, until ctx ends.
func (c *cluster) runRepeater(ctx context.Context, random *rand.Rand) {
	for sleep(ctx, drawDuration(random, 3*time.Second)) {
		switch batch, id := c.history.drawAcknowledgedBatch(random); {
		case batch == nil:
		case random.IntN(3) > 0:
			_ = c.sendBatch(ctx, batch, drawElement(random, c.workers)) // the history has the result
		default:
			c.retractBatch(ctx, batch, id, drawElement(random, c.coordinators))
		}
	}
}

func (c *cluster) retractBatch(ctx context.Context, batch *sentBatch, idText string, through *machine) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	id, err := catalog.ParseBatchID(idText)
	if err == nil {
		c.history.recordEvent(&batch.retractionSent)
		_, err = retractProcedure.Call(ctx, c.client, newPeer(through.name), &id)
	}
	if err == nil {
		c.history.recordEvent(&batch.retractionAcknowledged)
	}
	c.checkError(fmt.Sprintf("retract batch %d", batch.number), err, "")
}

// writeBatches writes count new batches through one worker, and waits for each.
func (c *cluster) writeBatches(count int, through *machine) (last *sentBatch) {
	for range count {
		last = c.history.addBatch(c.random)
		c.waitUntil(checkAvailability, "a write succeeds", func() error { return c.sendBatch(c.ctx, last, through) })
	}
	return last
}

// waitForAnswer repeats a query through random coordinators until it succeeds.
func (c *cluster) waitForAnswer(sent *query, id snapshot.ID) (reply *queryReply) {
	c.waitUntil(checkDurability, fmt.Sprintf("snapshot %d can be read", id), func() (err error) {
		reply, err = c.sendQuery(c.ctx, sent, id, queryRequest{NoCache: true}, drawElement(c.random, c.coordinators))
		return err
	})
	return reply
}
