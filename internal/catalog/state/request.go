package state

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
)

// Both periods are measured in uptime. An attempt that is not late thus finds the result of
// any earlier one, provided that its client stops retrying well within requestLifetime.
const (
	// requestLifetime is how long a repeated RequestID gets the first result.
	requestLifetime = 24 * time.Hour
	// MaxRequestDelay is the longest time from Proposal.RequestTime to the command. A short outage in between counts as uptime.
	MaxRequestDelay = maxTimeStep + 5*time.Minute
)

// ErrLateRequest refuses an attempt that its client has probably abandoned. It is not the request's result: a new attempt can succeed.
var ErrLateRequest = errcode.New(errcode.Expired, "the request was not applied, because its time differs from the catalog time by over %v", MaxRequestDelay)

// requestRecord is the result of a command with a RequestID: its value, or under newFailureKey its Failure.
type requestRecord struct {
	_      struct{} `cbor:",toarray"`
	Time   int64
	Result []byte
}

func newRequestKey(id catalog.RequestID) []byte { return newKey(requestPrefix, uint64(id)) }

// workerRequestSuffix follows the key of a request that changes a worker. A backup omits its result: a restored cluster has other workers.
const workerRequestSuffix = 'w'

func isWorkerRequestKey(key []byte) bool {
	suffix := key[len(newRequestKey(0)):]
	return len(suffix) > 0 && suffix[0] == workerRequestSuffix
}

func (tx *transaction) newResultKey(p Proposal) []byte {
	switch p.Command.(type) {
	case *SetDraining, *RemoveWorker, *ChooseCopies, *RequestRebalance:
		if tx.version >= version4 {
			return append(newRequestKey(p.RequestID), workerRequestSuffix)
		}
	}
	return newRequestKey(p.RequestID)
}

func newFailureKey(resultKey []byte) []byte { return slices.Concat(resultKey, []byte{'f'}) }

// findResult returns the stored result of the request id, or nil.
func (tx *transaction) findResult(id catalog.RequestID) *Result {
	for _, key := range [][]byte{newRequestKey(id), append(newRequestKey(id), workerRequestSuffix)} {
		if record := getRecord[requestRecord](tx.store, key); record != nil {
			return &Result{encoded: record.Result}
		}
		if record := getRecord[requestRecord](tx.store, newFailureKey(key)); record != nil {
			return &Result{err: decodeRecord[Failure](record.Result).toError()}
		}
	}
	return nil
}

func isRequestKey(key []byte) bool { return keyPrefix(key[0]) == requestPrefix }

// Failure is an error as the catalog stores it.
type Failure struct {
	_       struct{} `cbor:",toarray"`
	Code    errcode.Code
	Message string
}

// NewFailure returns the stored form of err.
func NewFailure(err error) *Failure {
	return &Failure{Code: errcode.Get(err), Message: fmt.Sprintf("%.4000s", err)}
}

func (f *Failure) toError() error { return errcode.New(f.Code, "%s", f.Message) }

// SettleRequest changes nothing, and fails with Failure unless that is nil. It gives a result to a request that has ended before
// it reached its own command, so that no other attempt can take effect later. If one already has, its result is returned instead.
type SettleRequest struct {
	Failure *Failure `cbor:"1,keyasint,omitempty"`
	// Insertion, if set, marks an INSERT, whose change is a batch instead of a command; see settleInsertion.
	Insertion *Insertion `cbor:"161,keyasint,omitempty"`
	// Refusal, if set, stands for Failure for a batch, which has no RequestID.
	Refusal *catalog.Refusal `cbor:"165,keyasint,omitempty"`
}

func (c *SettleRequest) apply(tx *transaction) (any, error) {
	switch {
	case c.Refusal != nil:
		tx.storeRefusal(c.Refusal)
	case c.Failure != nil:
		return nil, c.Failure.toError()
	case c.Insertion != nil:
		return *c.Insertion, nil
	}
	return nil, nil
}

func (tx *transaction) applyOnce(p Proposal) Result {
	var stored *Result
	if p.RequestID != 0 {
		stored = tx.findResult(p.RequestID)
	}
	switch settlement, _ := p.Command.(*SettleRequest); {
	case settlement != nil && settlement.Insertion != nil && tx.version >= version5:
		return tx.settleInsertion(p, settlement, stored)
	case stored != nil:
		return *stored
	case tx.isLate(p):
		return Result{err: ErrLateRequest}
	}
	var result Result
	switch {
	case tx.RestoreAttempt != 0 && !isAllowedDuringRestore(p.Command):
		result.err = errRestoreInProgress
	case tx.isUndoneRemoval(p):
		result.err = errUndoneRemoval
	default:
		result.value, result.err = p.Command.apply(tx)
	}
	if p.RequestID != 0 && !tx.isRestoreUnfinished(p.Command, result) {
		tx.storeResult(tx.newResultKey(p), result)
	}
	return result
}

func (tx *transaction) isLate(p Proposal) bool {
	return p.RequestTime != 0 && p.RequestTime < tx.subtractUptime(tx.now, MaxRequestDelay)
}

// isRestoreUnfinished reports whether result is not yet that of its request. The result of a restore is that of
// its successful FinishRestore. Until then, each attempt starts the restore again, and may repeat a refused FinishRestore.
func (tx *transaction) isRestoreUnfinished(command Command, result Result) bool {
	switch command := command.(type) {
	case *BeginRestore:
		return result.err == nil && command.ReplacedAttempt == 0 && tx.version >= version3
	case *FinishRestore:
		return result.err != nil
	}
	return false
}

// storeResult omits errcode.CatalogUnavailable, which asks the proposer to try again with the same ID.
func (tx *transaction) storeResult(key []byte, result Result) {
	switch {
	case result.err == nil:
		tx.store.Put(key, wire.Marshal(requestRecord{Time: tx.now, Result: wire.Marshal(result.value)}))
	case tx.version >= version3 && errcode.Get(result.err) != errcode.CatalogUnavailable:
		tx.store.Put(newFailureKey(key), wire.Marshal(requestRecord{Time: tx.now, Result: wire.Marshal(NewFailure(result.err))}))
	}
}
