// Package driver is a placeholder until internal/driver exists.
package driver

import (
	"github.com/shardstat/shardstat/internal/keyhash"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/store"
)

type Config struct {
	Self        rpc.Peer
	Transport   rpc.Transport
	Store       *store.Store
	Hasher      keyhash.Hasher
	Parallelism int
	Seed        uint64
}

type Service struct{}

func NewService(Config) *Service   { return nil }
func (*Service) Register(*rpc.Mux) {}
func (*Service) Close()            {}
