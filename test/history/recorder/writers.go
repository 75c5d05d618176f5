package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/shardstat/shardstat/test/history"
)

const (
	probeInterval = 200 * time.Millisecond
	// writeTimeout is short, so that retries overlap the attempts that they replace.
	writeTimeout = time.Second
)

// identityKind is how a stream of batches asks for deduplication.
type identityKind int

const (
	keyIdentity identityKind = iota
	producerIdentity
	contentIdentity
)

// writeRequest is a batch with the identity that it is sent under.
type writeRequest struct {
	// isRepeat is set if the batch has been acknowledged before.
	isRepeat bool
	kind     history.WriteKind
	batch    history.Batch
	identity identityKind
	// stream and index form the key, or the producer ID and sequence number.
	stream, index int
	shard         string
}

func newWriteRequest(table history.Table, identity identityKind, stream, index int) writeRequest {
	batch := history.Batch{Table: table, Number: history.NewBatchNumber(stream, index)}
	return writeRequest{kind: history.ValidWrite, batch: batch, identity: identity, stream: stream, index: index}
}

func (r *Recorder) allocateStream() int { return int(r.streamCount.Add(1)) }

func formatCSV(seed uint64, batch history.Batch) string {
	var text strings.Builder
	for _, record := range history.GenerateBatch(seed, batch) {
		text.WriteString(strings.Replace(strings.Join(record.FormatFields(batch.Number), ","), history.Null, "", 1) + "\n")
	}
	return text.String()
}

const csvHeader = "ts,batch,object,amount,customer\n"

// sendWrite makes and records one attempt.
func (r *Recorder) sendWrite(ctx context.Context, baseURL string, request writeRequest, timeout time.Duration) history.Write {
	body := csvHeader + formatCSV(r.config.Seed, request.batch)
	if request.kind == history.MalformedWrite {
		body += "2024-01-01T00:00:00Z,0,/,not-a-number,customer-1\n"
	}
	header := http.Header{"Content-Type": {"text/csv"}}
	parameters := url.Values{}
	if request.shard != "" {
		parameters.Set("shard", request.shard)
	}
	switch request.identity {
	case keyIdentity:
		header.Set("Idempotency-Key", fmt.Sprintf("key-%d-%d", request.stream, request.index))
	case producerIdentity:
		header.Set("Producer-Id", fmt.Sprintf("producer-%d", request.stream))
		header.Set("Producer-Sequence", fmt.Sprint(request.index))
	case contentIdentity:
		parameters.Set("dedup", "content")
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	write := history.Write{Kind: request.kind, Batch: request.batch}
	path := fmt.Sprintf("/v1/tables/%s/batches?%s", request.batch.Table, parameters.Encode())
	write.Outcome = r.call(ctx, http.MethodPost, baseURL, path, header, []byte(body), &write.Reply)
	appendEvent(r, &r.history.Writes, write)
	return write
}

// chooseWriteURL returns a worker, or sometimes a coordinator, which redirects.
func (r *Recorder) chooseWriteURL(random *rand.Rand) string {
	if random.IntN(8) == 0 {
		return ChooseElement(random, r.config.Coordinators...)
	}
	return ChooseElement(random, r.config.Workers...)
}

// retryWrite repeats request through random nodes, sometimes two at once, and
// returns the acknowledged batch ID, or "" if ctx ends first.
func (r *Recorder) retryWrite(ctx context.Context, random *rand.Rand, request writeRequest) string {
	var hedges sync.WaitGroup
	defer hedges.Wait()
	for {
		if random.IntN(20) == 0 {
			hedgeURL := r.chooseWriteURL(random)
			hedges.Go(func() { r.sendWrite(ctx, hedgeURL, request, writeTimeout) })
		}
		timeout := writeTimeout
		if random.IntN(20) == 0 {
			timeout = time.Duration(random.Int64N(int64(5 * time.Millisecond)))
		}
		if write := r.sendWrite(ctx, r.chooseWriteURL(random), request, timeout); write.IsSuccess() {
			return write.Reply.BatchID
		} else if write.Status == http.StatusConflict && request.isRepeat {
			return "" // The batch is retracted, or the checker reports the status.
		} else if write.Status == http.StatusGone {
			return "" // The batch has expired, or the checker reports the status.
		}
		if !r.sleepThinkTime(ctx, random, 1) {
			return ""
		}
	}
}

// newWriter returns a client that stores consecutive batches in history.Events.
// It also repeats, contradicts and retracts earlier ones.
func (r *Recorder) newWriter(identity identityKind) client {
	stream, refusedStream := r.allocateStream(), r.allocateStream()
	return func(ctx context.Context, random *rand.Rand) {
		var batchIDs []string
		for index := 0; r.sleepThinkTime(ctx, random, 1); index++ {
			request := newWriteRequest(history.Events, identity, stream, index)
			request.shard = ChooseElement(random, "", "", "", "shared")
			batchID := r.retryWrite(ctx, random, request)
			if batchID == "" {
				return
			}
			batchIDs = append(batchIDs, batchID)

			earlier := newWriteRequest(history.Events, identity, stream, random.IntN(index+1))
			refused := earlier
			refused.batch.Number = history.NewBatchNumber(refusedStream, index)
			switch choice := random.IntN(50); {
			case choice < 2:
				earlier.isRepeat = true
				r.retryWrite(ctx, random, earlier)
				continue
			case choice == 2:
				r.retractBatch(ctx, random, earlier.batch, batchIDs[earlier.index])
				continue
			case choice == 3:
				// The next valid batch reuses this identity, which the refusal must leave unused.
				refused.kind, refused.index = history.MalformedWrite, index+1
			case choice == 4 && identity != contentIdentity:
				refused.kind = history.ConflictingWrite
			case choice == 5 && identity == producerIdentity:
				refused.kind, refused.index = history.GapWrite, index+1_000_000
			default:
				continue
			}
			r.sendWrite(ctx, r.chooseWriteURL(random), refused, writeTimeout)
		}
	}
}

func (r *Recorder) retractBatch(ctx context.Context, random *rand.Rand, batch history.Batch, batchID string) {
	path := fmt.Sprintf("/v1/tables/%s/retractions", batch.Table)
	outcome := r.callJSON(ctx, http.MethodPost, ChooseElement(random, r.config.Coordinators...), path, map[string]string{"batch": batchID}, nil)
	appendEvent(r, &r.history.Retractions, history.Retraction{Outcome: outcome, Batch: batch})
}

// newProber returns a client that sends a batch to one worker at every
// probeInterval, whether or not the earlier ones have been answered.
func (r *Recorder) newProber(workerURL string) client {
	stream := r.allocateStream()
	return func(ctx context.Context, _ *rand.Rand) {
		var probes sync.WaitGroup
		defer probes.Wait()
		for index := 0; Sleep(ctx, probeInterval); index++ {
			request := newWriteRequest(history.Events, keyIdentity, stream, index)
			request.kind = history.ProbeWrite
			probes.Go(func() { r.sendWrite(ctx, workerURL, request, callTimeout) })
		}
	}
}

// runExpiringWriter alternates between batches that expire within history.ExpiryDelay and batches that never will. Some purges follow.
func (r *Recorder) runExpiringWriter(ctx context.Context, random *rand.Rand) {
	for index := 0; r.sleepThinkTime(ctx, random, 4); index++ {
		r.retryWrite(ctx, random, newWriteRequest(history.Expiring, keyIdentity, history.ExpiredStream+1, index))
		expiring := newWriteRequest(history.Expiring, keyIdentity, history.ExpiredStream, int(r.GetTime().Seconds()))
		// The statistics of a query count whole extents, so each batch needs its own shard.
		expiring.shard = fmt.Sprintf("second-%d", expiring.index)
		r.retryWrite(ctx, random, expiring)
		if random.IntN(10) == 0 {
			r.callJSON(ctx, http.MethodPost, ChooseElement(random, r.config.Coordinators...), fmt.Sprintf("/v1/tables/%s/purge", history.Expiring), nil, nil)
		}
	}
}

// loadBulkTable sends one batch to the second worker and the rest to the first, which makes that a hot writer.
func (r *Recorder) loadBulkTable(ctx context.Context) {
	for index := range r.config.BulkBatchCount {
		request := newWriteRequest(history.Bulk, keyIdentity, 0, index)
		r.WaitUntil(ctx, "a bulk batch is acknowledged", func() error {
			return getError(r.sendWrite(ctx, r.config.Workers[1-min(index, 1)], request, conditionTimeout).Outcome)
		})
	}
}

// runHotWriter keeps sending to the hot writer, which stripes its batches over other workers.
// It retracts some, which invalidates the bounds that drivers cache.
func (r *Recorder) runHotWriter(ctx context.Context, random *rand.Rand) {
	for index := 0; r.sleepThinkTime(ctx, random, 8); index++ {
		request := newWriteRequest(history.Bulk, keyIdentity, 1, index)
		if write := r.sendWrite(ctx, r.config.Workers[0], request, writeTimeout); !write.IsSuccess() {
			r.retryWrite(ctx, random, request)
		} else if random.IntN(20) == 0 && r.sleepThinkTime(ctx, random, 16) {
			r.retractBatch(ctx, random, request.batch, write.Reply.BatchID)
		}
	}
}

func getError(outcome history.Outcome) error {
	if outcome.IsSuccess() {
		return nil
	}
	return fmt.Errorf("%v", outcome)
}
