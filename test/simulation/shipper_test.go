package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/server/worker"
	"github.com/shardstat/shardstat/internal/storage/dedup"
)

// With these values, most repeated IDs have left the window, and many new ones have the hash of another.
var dedupTuning = dedup.Tuning{WindowIDCount: 16, IgnoredHashBits: 55}

// shipBatches makes one request with dedup=record for all records of batches. Their amounts are distinct, so they serve as IDs.
func (c *cluster) shipBatches(ctx context.Context, batches []*sentBatch, through *machine) (*worker.BatchResult, error) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	var records []record
	for _, batch := range batches {
		c.history.recordEvent(&batch.sent)
		records = append(records, batch.records...)
	}
	request := &writeRequest{Shard: "shipped", Identity: worker.Identity{IDColumn: "amount"}, CSV: encodeCSV(records)}
	result, err := writeProcedure.Call(ctx, c.client, newPeer(through.name), request)
	c.checkError(fmt.Sprintf("ship %d batches from batch %d through %s", len(batches), batches[0].number, through.name), err, "")
	if err != nil {
		return nil, err
	}
	if int(result.RecordCount)+result.DuplicateCount != len(records) {
		c.reportViolation(checkAcknowledgement, "a request with batch %d has %d records, but the reply is %+v", batches[0].number, len(records), result)
	}
	for _, batch := range batches {
		c.history.recordEvent(&batch.acknowledged)
	}
	return result, nil
}

// runShipper sends batches with dedup=record until ctx ends, and groups them differently in each attempt.
// It sometimes sends two overlapping requests at once, repeats old batches, and retracts. All shippers share one shard.
func (c *cluster) runShipper(ctx context.Context, random *rand.Rand) {
	var acknowledged, pending []*sentBatch
	for through := drawElement(random, c.workers); sleep(ctx, drawDuration(random, 1600*time.Millisecond)); {
		if len(pending) < 3 {
			pending = append(pending, c.history.addBatch(random))
		}
		batches := slices.Clone(pending)
		if len(acknowledged) > 0 && random.IntN(3) == 0 {
			batches = append(batches, drawElement(random, acknowledged))
		}
		var hedge sync.WaitGroup
		if other := drawElement(random, c.workers); random.IntN(4) == 0 {
			hedge.Go(func() { _, _ = c.shipBatches(ctx, batches[:1], other) }) // the history has the result
		}
		result, err := c.shipBatches(ctx, batches, through)
		if hedge.Wait(); err != nil {
			through = drawElement(random, c.workers)
			continue
		}
		acknowledged, pending = append(acknowledged, pending...), nil
		if len(batches) == 1 && !result.Duplicate && random.IntN(6) == 0 {
			c.retractBatch(ctx, batches[0], result.Batch.String(), drawElement(random, c.coordinators))
		}
	}
}
