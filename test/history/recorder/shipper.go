package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/shardstat/shardstat/test/history"
)

// shipBatches makes and records one request with dedup=record for the batches of stream with start <= index < end.
// The amounts of history.Events are distinct, so they serve as IDs.
func (r *Recorder) shipBatches(ctx context.Context, baseURL string, stream, start, end int, timeout time.Duration) []history.Write {
	body, recordCount := csvHeader, 0
	var writes []history.Write
	for index := start; index < end; index++ {
		batch := history.Batch{Table: history.Events, Number: history.NewBatchNumber(stream, index)}
		body, recordCount = body+formatCSV(r.config.Seed, batch), recordCount+batch.CountRecords()
		writes = append(writes, history.Write{Kind: history.ShippedWrite, Batch: batch})
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var reply history.WriteReply
	path := fmt.Sprintf("/v1/tables/%s/batches?dedup=record&id_column=amount&shard=shipped", history.Events)
	outcome := r.call(ctx, http.MethodPost, baseURL, path, http.Header{"Content-Type": {"text/csv"}}, []byte(body), &reply)
	for index := range writes {
		writes[index].Outcome, writes[index].Reply, writes[index].RequestRecordCount = outcome, reply, recordCount
		appendEvent(r, &r.history.Writes, writes[index])
	}
	return writes
}

// newShipper returns a client that sends consecutive batches with dedup=record, and groups them differently in each
// attempt. It sometimes sends two overlapping requests at once, repeats old batches, and retracts. All shippers share one shard.
func (r *Recorder) newShipper() client {
	stream := r.allocateStream()
	return func(ctx context.Context, random *rand.Rand) {
		var hedges sync.WaitGroup
		defer hedges.Wait()
		baseURL := r.chooseWriteURL(random)
		for acknowledgedEnd := 0; r.sleepThinkTime(ctx, random, 2); {
			start, end, timeout := acknowledgedEnd, acknowledgedEnd+1+random.IntN(3), writeTimeout
			switch random.IntN(12) {
			case 0:
				start = max(0, start-1-random.IntN(3))
			case 1:
				start = random.IntN(acknowledgedEnd + 1)
				end = start + 1
			case 2:
				hedgeURL, hedgeEnd := r.chooseWriteURL(random), start+1+random.IntN(3)
				hedges.Go(func() { r.shipBatches(ctx, hedgeURL, stream, start, hedgeEnd, writeTimeout) })
			case 3:
				timeout = time.Duration(random.Int64N(int64(5 * time.Millisecond)))
			}
			writes := r.shipBatches(ctx, baseURL, stream, start, end, timeout)
			if !writes[0].IsSuccess() {
				baseURL = r.chooseWriteURL(random)
				continue
			}
			acknowledgedEnd = max(acknowledgedEnd, end)
			if reply := writes[0].Reply; len(writes) == 1 && !reply.Duplicate && random.IntN(10) == 0 {
				r.retractBatch(ctx, random, writes[0].Batch, reply.BatchID)
			}
		}
	}
}
