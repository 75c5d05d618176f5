package operation

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/records"
	"github.com/shardstat/shardstat/internal/query/scan/recordscan"
)

// EncodeRecords returns the operation that selects the scope's Records.
func EncodeRecords(scope *Scope) []byte { return encode(kindRecords, scope, nil) }

type recordsOperator struct {
	executor *Executor
	scope    Scope
	// memory covers a merge.
	memory *memory.Allowance
}

func (o *recordsOperator) RunTask(ctx context.Context, _ *collective.Session, ranges []snapshot.BatchRange) ([]byte, uint64, error) {
	input, err := o.executor.openInput(ctx, &o.scope, ranges)
	if err != nil {
		return nil, 0, err
	}
	defer input.release()
	list, err := recordscan.Select(ctx, input.Input, o.scope.Records)
	if err != nil {
		return nil, 0, err
	}
	encoded, err := list.Encode()
	return encoded, input.lease.CountRecords(), err
}

func (o *recordsOperator) Merge(partials [][]byte) ([]byte, error) {
	list, err := MergeRecords(&o.scope, partials, o.memory)
	if err != nil {
		return nil, err
	}
	return list.Encode()
}

// MergeRecords merges partial results of EncodeRecords(scope).
func MergeRecords(scope *Scope, partials [][]byte, allowance *memory.Allowance) (*records.List, error) {
	list := records.NewList(scope.Records, allowance)
	for _, partial := range partials {
		if err := list.AddEncoded(partial); err != nil {
			return nil, err
		}
	}
	return list, nil
}
