// Package operation defines what one round asks of every task, and runs it on a
// worker's segments. It joins the query algorithms to the collectives and the scans.
package operation

import (
	"context"
	"fmt"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Scope names the records and columns that an operation reads. The rounds of one
// search share a scope, and with it whatever a task has computed.
type Scope struct {
	Filter *plan.Predicate `cbor:"1,keyasint,omitempty"`
	// Column is the key of a top-k search, or the column of a rank search.
	Column plan.Column `cbor:"2,keyasint,omitzero"`
	// Weight is the column that a top-k search sums; without one, it counts.
	Weight     plan.Column      `cbor:"3,keyasint,omitzero"`
	GroupBy    []plan.GroupKey  `cbor:"4,keyasint,omitempty"`
	Aggregates []plan.Aggregate `cbor:"5,keyasint,omitempty"`
	// RankedKeys are the keys that a search for all groups ranks within each group, if it has no Column.
	RankedKeys []plan.GroupKey `cbor:"10,keyasint,omitempty"`
	// HashKeys are ascending indexes in GroupBy. A keyed exchange sends the groups that are equal in these keys to the same verifier.
	HashKeys []int `cbor:"11,keyasint,omitempty"`
	// Derived defines the computed columns that the other fields read. See WithDerived.
	Derived []plan.DerivedColumn `cbor:"20,keyasint,omitempty"`
	Records *plan.Records        `cbor:"21,keyasint,omitempty"`
	// MaxCollectedCount limits the rows from which plan.Collect takes values. If more rows match, those aggregates are empty.
	MaxCollectedCount int `cbor:"22,keyasint,omitempty"`
	// MayRefuseEarly lets an aggregation fail as soon as too many groups are likely, because the driver can use the keyed exchange.
	MayRefuseEarly bool `cbor:"23,keyasint,omitempty"`
}

// An operation is encoded as: kind | isText | scope | request. A node that only
// merges, or that has the task's scan cached, never decodes the scope.
const (
	kindAggregate = iota
	kindTopK
	kindRank
	kindRecords
	kindGrouped
	kindKeyed
	kindPieces
)

func encode(kind uint64, scope *Scope, request []byte) []byte {
	var writer wire.Writer
	writer.PutUint(kind)
	writer.PutBool(scope.Column.Type == value.Text)
	writer.PutBytes(wire.Marshal(scope))
	writer.PutBytes(request)
	return writer.Buffer
}

// EncodeAggregate returns the operation that computes the scope's aggregates per group.
func EncodeAggregate(scope *Scope) []byte { return encode(kindAggregate, scope, nil) }

// EncodeTopK returns the operation for one round of a top-k search.
func EncodeTopK(scope *Scope, request *topk.Request) []byte {
	return encode(kindTopK, scope, wire.Marshal(request))
}

// EncodeRank returns the operation for one round of a rank search.
func EncodeRank(scope *Scope, request *rank.Request) []byte {
	return encode(kindRank, scope, wire.Marshal(request))
}

// Store gives access to a worker's batches.
type Store interface {
	// Acquire pins every batch of ranges, or fails.
	Acquire(ctx context.Context, ranges []snapshot.BatchRange) (segment.Lease, error)
}

// Executor runs operations on one worker.
type Executor struct {
	Store Store
	// DayFiles, DayObserver and Spiller may be nil.
	DayFiles    DayFileStore
	DayObserver dayscan.Observer
	Spiller     *scan.Spiller
	Hasher      keyhash.Hasher
	Parallelism int
	// SizeShift is that of dayscan.Task.
	SizeShift uint

	scopes scopeCache
}

// Decode returns the operator for an encoded operation. It allocates from the memory.Reservation of ctx.
func (e *Executor) Decode(ctx context.Context, encoded []byte) (collective.Operator, error) {
	reader := wire.NewReader(encoded)
	kind, isText, scope, request := reader.ReadUint(), reader.ReadBool(), reader.ReadBytes(), reader.ReadBytes()
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("operation: %w", err)
	}
	scans := scanner{executor: e, kind: kind, encodedScope: scope}
	switch kind {
	case kindAggregate:
		operator := &aggregateOperator{scanner: scans, mergeContext: ctx}
		return operator, wire.UnmarshalStrictly(scope, &operator.scope)
	case kindRecords:
		operator := &recordsOperator{executor: e, memory: memory.NewAllowance(ctx)}
		return operator, wire.UnmarshalStrictly(scope, &operator.scope)
	case kindTopK:
		operator := &topKOperator{scanner: scans, Operator: topk.Operator{Format: topk.KeyFormat{Hasher: e.Hasher, IsText: isText}}}
		operator.Memory = memory.NewAllowance(ctx)
		return operator, wire.UnmarshalStrictly(request, &operator.Request)
	case kindGrouped:
		operator := &groupedOperator{scanner: scans}
		operator.Context, operator.Parallelism = ctx, e.Parallelism
		err := wire.UnmarshalStrictly(request, &operator.Request)
		if operator.IsForNullSums() {
			return nullSumOperator{operator}, err
		}
		return operator, err
	case kindKeyed:
		return decodeKeyed(ctx, scans, request)
	case kindPieces:
		return e.decodePieces(ctx, request)
	case kindRank:
		operator := &rankOperator{scanner: scans, Operator: rank.Operator{IsText: isText}}
		return operator, wire.UnmarshalStrictly(request, &operator.Request)
	}
	return nil, fmt.Errorf("operation has unknown kind %d", kind)
}
