// Package servicetest opens catalog services for the tests of other packages.
package servicetest

import (
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/rpc"
)

// Open starts a service with the default settings, and registers it with mux. It is a simcluster.Config.OpenCoordinator.
func Open(_ int, config consensus.Config, mux *rpc.Mux) (*service.Service, error) {
	opened, err := service.Open(service.Config{Consensus: config})
	if err == nil {
		opened.Register(mux)
	}
	return opened, err
}
