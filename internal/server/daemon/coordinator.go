package daemon

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"runtime"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/server/coordinator"
	"github.com/shardstat/shardstat/internal/server/httpapi"
)

// catalogCacheDivisor gives the cache of catalog blocks a part of the memory that a worker gives its page cache.
const catalogCacheDivisor = 16

// CoordinatorOptions configures a coordinator process. ListenAddress defaults to its address in Join.
type CoordinatorOptions struct {
	Options
	// PostgresAddress is empty if the coordinator has no PostgreSQL port.
	PostgresAddress string
	// RepairDelay is how long a worker is down before its copies are replaced. Zero is the catalog's default.
	RepairDelay time.Duration
	// SlowQueryThreshold is the duration from which a statement is logged. Zero is the default.
	SlowQueryThreshold time.Duration
}

// RunCoordinator serves until ctx ends.
func RunCoordinator(ctx context.Context, options *CoordinatorOptions) error {
	return runWithExitTimeout(ctx, func() error { return serveCoordinator(ctx, options) })
}

func serveCoordinator(ctx context.Context, options *CoordinatorOptions) error {
	members, err := options.parseJoin(true)
	if err != nil {
		return err
	}
	selfIndex := slices.IndexFunc(members, func(member rpc.Peer) bool { return member.Name == options.Name })
	if selfIndex < 0 {
		return fmt.Errorf("--name %q is not among the coordinators in --join", options.Name)
	}
	if err := checkOwnEntry(members[selfIndex], members); err != nil {
		return err
	}
	options.ListenAddress = cmp.Or(options.ListenAddress, members[selfIndex].Address)
	p, err := startProcess(ctx, &options.Options)
	if err != nil {
		return err
	}
	defer p.close()
	var postgresListener net.Listener
	if options.PostgresAddress != "" {
		if postgresListener, err = p.listen("--postgres", options.PostgresAddress); err != nil {
			return err
		}
		defer postgresListener.Close()
	}
	stalls := new(vfs.StallMonitor)
	node, err := coordinator.Start(coordinator.Config{
		Catalog: service.Config{RepairDelay: options.RepairDelay, Consensus: consensus.Config{
			Name: options.Name, Members: members, Transport: p.transport, Logger: p.logger,
			FS: vfs.OS, Directory: options.DataDirectory, Stalls: stalls,
			State: kv.Directory{Path: options.DataDirectory, CacheBytes: p.memory.GetTotalBytes() / catalogCacheDivisor, Stalls: stalls},
		}},
		Mux: &p.mux, Memory: p.memory, SlowQueryThreshold: options.SlowQueryThreshold, OnQuery: p.metrics.NewQueryObserver(),
		Cores: cpu.NewScheduler(max(1, runtime.GOMAXPROCS(0)-1)), // One thread stays free for consensus and the network.
	})
	if err != nil {
		return err
	}
	p.metrics.AddCatalog(node.GetCatalog())
	shutdownSteps := []func(context.Context){p.finishRequests}
	if postgresListener != nil {
		shutdownSteps = append(shutdownSteps, p.servePostgres(postgresListener, node).Shutdown)
	}
	p.setHandler(httpapi.NewCoordinatorHandler(p.httpConfig, node))
	p.logger.Info("listening", "listen", p.rpcListener.Addr(), "http", p.httpListener.Addr())

	<-ctx.Done()
	shutdownContext, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	var shutdown panics.WaitGroup
	for _, step := range shutdownSteps {
		shutdown.Go(func() { step(shutdownContext) })
	}
	shutdown.Wait()
	return node.Close()
}
