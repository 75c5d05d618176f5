package service

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wakeup"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	// receiptDelay is how long a receipt waits for the next query's snapshot, whose command can
	// carry it. A command of its own would delay that snapshot by a replication round.
	receiptDelay = 200 * time.Millisecond
	// maxPiggybackBytes and maxWriteBytes bound the receipts in one command of either kind.
	maxPiggybackBytes = 4 << 10
	maxWriteBytes     = catalog.MaxReceiptBytes + receiptOverheadBytes
	// receiptOverheadBytes bounds the encoded size of a receipt without its body.
	receiptOverheadBytes = 32
	maxQueuedBytes       = 16 << 20
	// maxReceiptLag is how long after its query a missing receipt may still be on its way.
	maxReceiptLag       = 5 * time.Second
	receiptWriteTimeout = time.Second
	// pinnedReceiptTimeout outlasts an election.
	pinnedReceiptTimeout = 3 * time.Second
	receiptIDFormat      = "%013x%08x"
)

// StoreReceipt returns the ID of the receipt of a query on the given snapshot.
//
// If the snapshot is pinned, as for an invoice, it returns once the receipt is committed. Otherwise that round
// would add to the latency of every query. So it returns at once and replicates body in the
// background, and the receipt is lost if this coordinator crashes within a fraction of a second.
func (s *Service) StoreReceipt(snapshotID snapshot.ID, body []byte) (string, error) {
	if len(body) > catalog.MaxReceiptBytes {
		return "", errcode.New(errcode.TooLarge, "receipt has %d bytes; the limit is %d", len(body), catalog.MaxReceiptBytes)
	}
	if s.receipts.isFull() {
		return "", errcode.New(errcode.Overloaded, "over %d bytes of receipts are waiting for replication", maxQueuedBytes)
	}
	id := state.ReceiptID{Time: uint64(s.GetTime().UnixMicro()), Nonce: rand.Uint32() | 1<<31}
	receipt := state.Receipt{ID: id, Body: body}
	isPinned, err := readLocal(s, func(kv.Reader) (bool, error) { return s.machine.IsPinned(snapshotID), nil })
	if err == nil && !isPinned {
		s.receipts.add(receipt)
	} else if err := s.commitReceipt(receipt); err != nil {
		return "", err
	}
	return fmt.Sprintf(receiptIDFormat, id.Time, id.Nonce), nil
}

func (s *Service) commitReceipt(receipt state.Receipt) error {
	ctx, cancel := context.WithTimeout(context.Background(), pinnedReceiptTimeout)
	defer cancel()
	_, err := retryWhileUnavailable(ctx, func() (any, error) {
		return nil, s.executeOnce(ctx, &state.StoreReceipts{Receipts: []state.Receipt{receipt}})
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
	for {
		body, err := readLatest(ctx, s, func(store kv.Reader) ([]byte, error) { return state.FindReceipt(store, parsed), nil })
		if err != nil || body != nil {
			return body, err
		}
		if s.GetTime().Sub(time.UnixMicro(int64(parsed.Time))).Abs() > maxReceiptLag || clock.Sleep(ctx, receiptDelay/2) != nil {
			return nil, notFound
		}
	}
}

func (s *Service) runReceiptWriter(ctx context.Context) {
	for isRunning := true; isRunning; {
		isRunning = s.receipts.wakeups.Wait(ctx) && clock.Sleep(ctx, receiptDelay) == nil
		for !isRunning || s.receipts.isOverdue() {
			if !s.maybeWriteReceipts() {
				break
			}
		}
	}
}

// maybeWriteReceipts reports whether it stored any receipt. It has a context of its own, because it also runs during Close.
func (s *Service) maybeWriteReceipts() bool {
	receipts := s.receipts.take(maxWriteBytes)
	if len(receipts) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), receiptWriteTimeout)
	defer cancel()
	err := s.executeOnce(ctx, &state.StoreReceipts{Receipts: receipts})
	if err != nil {
		s.receipts.add(receipts...) // This also schedules the retry.
	}
	return err == nil
}

// receiptQueue holds the receipts that are not being replicated yet.
type receiptQueue struct {
	// wakeups has a pending notification whenever the queue is not empty and its writer is waiting.
	wakeups wakeup.Signal

	mu       sync.Mutex
	receipts []state.Receipt
	// queuedAt is parallel to receipts. The time in an ID is the catalog time, which can stand still.
	queuedAt  []time.Time
	byteCount int
}

func getReceiptBytes(receipt state.Receipt) int { return len(receipt.Body) + receiptOverheadBytes }

func (q *receiptQueue) add(receipts ...state.Receipt) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, receipt := range receipts {
		q.receipts, q.byteCount = append(q.receipts, receipt), q.byteCount+getReceiptBytes(receipt)
		q.queuedAt = append(q.queuedAt, time.Now())
	}
	q.maybeWakeLocked()
}

func (q *receiptQueue) maybeWakeLocked() {
	if len(q.receipts) > 0 {
		q.wakeups.Notify()
	}
}

// take removes the oldest receipts that fit in maxBytes.
func (q *receiptQueue) take(maxBytes int) (taken []state.Receipt) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for ; len(q.receipts) > 0 && getReceiptBytes(q.receipts[0]) <= maxBytes; q.receipts, q.queuedAt = q.receipts[1:], q.queuedAt[1:] {
		byteCount := getReceiptBytes(q.receipts[0])
		taken, maxBytes, q.byteCount = append(taken, q.receipts[0]), maxBytes-byteCount, q.byteCount-byteCount
	}
	return taken
}

func (q *receiptQueue) isFull() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.byteCount > maxQueuedBytes
}

// isOverdue reports whether the first receipt has waited for receiptDelay. If not, it schedules another check.
func (q *receiptQueue) isOverdue() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.receipts) > 0 && time.Since(q.queuedAt[0]) >= receiptDelay {
		return true
	}
	q.maybeWakeLocked()
	return false
}
