package state

import (
	"math"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// An INSERT changes its table by a worker's commit, and not by a command with its RequestID. That commit and the request's
// failure compete for one identityRecord, so the order of the log decides the outcome, however late a worker commits.

// Insertion is the stored state of an INSERT. Every attempt must use the Table and the Time of the first.
type Insertion struct {
	// Table is 0 if the attempt has failed before it found a table.
	Table schema.TableID `cbor:"162,keyasint"`
	// Time is the value of now(), in Unix microseconds.
	Time int64 `cbor:"163,keyasint"`
	// Batch is zero until a SettleRequest has found the commit.
	Batch catalog.BatchID `cbor:"164,keyasint,omitzero"`
}

// refusedBatch is the batch of an identityRecord whose key must never be committed. No extent has the ID 0.
var refusedBatch = catalog.BatchID{Sequence: math.MaxUint32}

// settleInsertion replaces applyOnce for a command with an Insertion. stored is the result of findResult.
func (tx *transaction) settleInsertion(p Proposal, command *SettleRequest, stored *Result) Result {
	insertion := *command.Insertion
	if stored != nil {
		var err error
		if insertion, err = GetValue[Insertion](*stored); err != nil || insertion.Batch.Extent != 0 {
			return *stored
		}
	}
	check := tx.newIdentityCheck(tx.store, insertion.Table, new(catalog.Group), tx.now)
	check.version = tx.version
	identity := catalog.NewKeyIdentity(p.RequestID.FormatInsertionKey(), [16]byte{})
	resultKey := newRequestKey(p.RequestID)
	var result Result
	switch original := check.findOriginal(&identity); {
	case original != nil && original.batch != refusedBatch:
		insertion.Batch = original.batch
		result.value = insertion
	case tx.isLate(p):
		return Result{err: ErrLateRequest}
	case command.Failure != nil:
		if insertion.Table != 0 {
			refusal := identityRecord{time: tx.getIdentityTime(), batch: refusedBatch}
			tx.store.Put(check.newIdentityKey(&identity), refusal.encode())
		}
		tx.store.Delete(resultKey)
		result.err = command.Failure.toError()
	case stored != nil:
		return *stored
	default:
		// An earlier request with this ID may have been refused, and its result has expired.
		tx.store.Delete(check.newIdentityKey(&identity))
		result.value = insertion
	}
	tx.storeResult(resultKey, result)
	return result
}
