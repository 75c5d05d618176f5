package service

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
)

const (
	// receiptPartBytes bounds one command, behind which heartbeats, snapshots and commits wait on the leader's link.
	receiptPartBytes = 16 << 10
	receiptIDFormat  = "%013x%08x"
)

// StoreReceipt commits the receipt of a query, whose body must not be empty, and returns its ID.
func (s *Service) StoreReceipt(ctx context.Context, body []byte) (string, error) {
	id := state.ReceiptID{Time: uint64(s.GetTime().UnixMicro()), Nonce: rand.Uint32() | 1<<31}
	parts := slices.Collect(slices.Chunk(body, receiptPartBytes))
	if len(parts) > 1 {
		if err := s.largeReceiptSlot.Acquire(ctx, 1); err != nil {
			return "", err
		}
		defer s.largeReceiptSlot.Release(1)
	}
	for index, part := range slices.Backward(parts) {
		if err := s.commitReceiptPart(ctx, &state.StoreReceiptPart{ID: id, Index: index, Body: part}); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf(receiptIDFormat, id.Time, id.Nonce), nil
}

// commitReceiptPart proposes command again only if it has not been applied. On a saturated
// link, a proposal that has timed out still commits, and each repetition would add to the load.
func (s *Service) commitReceiptPart(ctx context.Context, command *state.StoreReceiptPart) error {
	isRetry := false
	_, err := retryWhileUnavailable(ctx, func() (any, error) {
		if isRetry {
			isStored, err := readLatest(ctx, s, func(store kv.Reader) (bool, error) { return command.IsStored(store), nil })
			if isStored || err != nil {
				return nil, err
			}
		}
		isRetry = true
		return nil, s.executeOnce(ctx, command)
	})
	return err
}

// GetReceipt returns the body of a receipt that any coordinator stored, or errcode.NotFound.
func (s *Service) GetReceipt(ctx context.Context, id string) ([]byte, error) {
	notFound := errcode.New(errcode.NotFound, "receipt %q does not exist", id)
	var parsed state.ReceiptID
	_, err := fmt.Sscanf(id, receiptIDFormat, &parsed.Time, &parsed.Nonce)
	if err != nil || fmt.Sprintf(receiptIDFormat, parsed.Time, parsed.Nonce) != id {
		return nil, notFound
	}
	body, err := readLatest(ctx, s, func(store kv.Reader) ([]byte, error) { return state.FindReceipt(store, parsed), nil })
	if err == nil && body == nil {
		return nil, notFound
	}
	return body, err
}
