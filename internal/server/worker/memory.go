package worker

import (
	"errors"
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

const (
	// MaxIngestBytes limits the bodies and parsed records of the batches in
	// progress on one worker. It exceeds what the largest single batch needs.
	MaxIngestBytes = 512 << 20
	// initialBodyBytes is the first buffer for a body of unknown size.
	initialBodyBytes = 32 << 10
)

// reservation is one batch's share of MaxIngestBytes.
type reservation struct {
	budget    *semaphore.Weighted
	byteCount int64
}

// grow refuses instead of waiting, because a waiter would hold memory that others wait for.
func (r *reservation) grow(byteCount int64) error {
	if !r.budget.TryAcquire(byteCount) {
		return errcode.New(errcode.Overloaded, "the batches in progress fill the worker's limit of %d bytes", MaxIngestBytes)
	}
	r.byteCount += byteCount
	return nil
}

func (r *reservation) release() { r.budget.Release(r.byteCount) }

// readBody reads at most maxBytes from reader, reserving memory before it is allocated. expectedBytes is 0 if unknown.
func (r *reservation) readBody(reader io.Reader, expectedBytes, maxBytes int64) ([]byte, error) {
	var body []byte
	for max(expectedBytes, int64(len(body))) <= maxBytes {
		if len(body) == cap(body) {
			// One spare byte lets the last read report the end without another allocation.
			capacity := min(max(expectedBytes, 2*int64(len(body))), maxBytes) + 1
			if expectedBytes == 0 {
				capacity = max(capacity, initialBodyBytes)
			}
			if err := r.grow(capacity - int64(cap(body))); err != nil {
				return nil, err
			}
			body = append(make([]byte, 0, capacity), body...)
		}
		byteCount, err := reader.Read(body[len(body):cap(body)])
		body = body[:len(body)+byteCount]
		if errors.Is(err, io.EOF) && int64(len(body)) <= maxBytes {
			return body, nil
		} else if err != nil && !errors.Is(err, io.EOF) {
			return nil, errcode.New(errcode.InvalidInput, "cannot read the body after %d bytes: %w", len(body), err)
		}
	}
	return nil, errcode.New(errcode.TooLarge, "the uncompressed body exceeds the limit of %d bytes", maxBytes)
}
