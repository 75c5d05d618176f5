package client

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

// WriteBatch stores a batch exactly once, and returns when it is durable on
// two workers. After an error the batch may or may not be stored; sending it
// again with the same key, sequence, load range or record IDs is safe.
func (c *Client) WriteBatch(ctx context.Context, batch BatchRequest) (*BatchResponse, error) {
	request, err := newBatchRequest(batch)
	if err != nil {
		return nil, err
	}
	if batch.IsSpread {
		c.workerByShard.Delete(batch.Shard)
	}
	var response BatchResponse
	request.result = &response
	isRetryable := func(err error) bool {
		// A producer's previous batch may still be in flight.
		return isTransient(err) || (batch.ProducerID != "" && GetErrorCode(err) == "sequence_gap")
	}
	err = c.retryBatch(ctx, isRetryable, func(server string) error {
		worker, err := c.sendToWorker(ctx, server, batch.Shard, request)
		if err == nil {
			c.workerByShard.Store(batch.Shard, worker)
		} else if isTransient(err) {
			c.workerByShard.CompareAndDelete(batch.Shard, worker)
			request.header.Set(HeaderAvoidWorker, worker)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return &response, nil
}

// sendToWorker sends request to the shard's last worker, or else to server and
// on to the worker that server names. It returns the base URL that it tried last.
func (c *Client) sendToWorker(ctx context.Context, server, shard string, request *request) (string, error) {
	if worker, ok := c.workerByShard.Load(shard); ok {
		return worker.(string), c.send(ctx, worker.(string), request)
	}
	// The records must not cross a coordinator's link.
	request.header.Set("Expect", "100-continue")
	err := c.send(ctx, server, request)
	request.header.Del("Expect")
	if redirect, ok := errors.AsType[*redirectError](err); ok {
		return redirect.workerURL, c.send(ctx, redirect.workerURL, request)
	}
	return server, err
}

func newBatchRequest(batch BatchRequest) (*request, error) {
	header := http.Header{"Content-Type": {batch.ContentType}}
	if batch.ContentEncoding != "" {
		header.Set("Content-Encoding", batch.ContentEncoding)
	}
	if batch.Definition != "" {
		header.Set(HeaderTableDefinition, batch.Definition)
	}
	parameters := url.Values{}
	switch {
	case batch.IDColumn != "":
		parameters.Set("dedup", "record")
		parameters.Set("id_column", batch.IDColumn)
	case batch.Load != nil:
		encoded, err := json.Marshal(batch.Load)
		if err != nil {
			return nil, err
		}
		header.Set(HeaderLoad, string(encoded))
	case batch.ProducerID != "":
		header.Set(HeaderProducerID, batch.ProducerID)
		header.Set(HeaderProducerSequence, strconv.FormatUint(batch.ProducerSequence, 10))
	case batch.IdempotencyKey != "":
		header.Set(HeaderIdempotencyKey, batch.IdempotencyKey)
	default:
		header.Set(HeaderIdempotencyKey, rand.Text())
	}
	if batch.Shard != "" {
		parameters.Set("shard", batch.Shard)
	}
	if batch.Quarantine {
		parameters.Set("on_error", "quarantine")
	}
	if len(batch.IgnoredFields) > 0 {
		parameters.Set("ignore", strings.Join(batch.IgnoredFields, ","))
	}
	target := getTablePath(batch.Table) + "/batches?" + parameters.Encode()
	return &request{method: http.MethodPost, target: target, header: header, body: batch.Body}, nil
}
