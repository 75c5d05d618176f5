package tcp

import (
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/link"
)

// Purpose is a range of method numbers. Byte counts are kept per purpose.
type Purpose uint8

// The purposes.
const (
	Consensus Purpose = iota
	Catalog
	Replication
	Query
	PurposeCount
)

func (p Purpose) String() string {
	return [PurposeCount]string{"consensus", "catalog", "replication", "query"}[p]
}

func getPurpose(method rpc.Method) Purpose {
	switch {
	case method < 16:
		return Consensus
	case method < 64:
		return Catalog
	case method < 96:
		return Replication
	}
	return Query
}

// GetCounters returns the bytes of the frames of purpose so far, as caller and as callee.
func (t *Transport) GetCounters(purpose Purpose) *link.Counters { return &t.counters[purpose] }

func (t *Transport) getMethodCounters(method rpc.Method) *link.Counters {
	return t.GetCounters(getPurpose(method))
}
