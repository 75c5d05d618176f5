// Package dispatch is a placeholder until internal/dispatch exists.
package dispatch

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/errcode"
	"github.com/shardstat/shardstat/internal/plan"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/snapshot"
	"github.com/shardstat/shardstat/internal/value"
)

type Config struct {
	Transport rpc.Transport
	GetRoster func() *snapshot.Roster
	Seed      uint64
}

type Request struct {
	Query    *plan.Query
	Manifest *snapshot.Manifest
	NoCache  bool
	Method   string
}

type Stats struct {
	NetworkBytes, CoordinatorBytes, MaxNodeBytes, RawBytes, SnapshotRecords uint64
	Cached                                                                  bool
	Rounds                                                                  []struct {
		Method, Bound, SlowestNode string
		Candidates, Bytes, Hedges  uint64
		Elapsed                    time.Duration
	}
}

type Result struct {
	Rows  [][]value.Value
	Stats Stats
}

type Dispatcher struct{}

func New(Config) *Dispatcher { return nil }
func (*Dispatcher) Close()   {}
func (*Dispatcher) Run(context.Context, Request) (*Result, error) {
	return nil, errcode.New(errcode.Unsupported, "query execution is not connected yet")
}
