// Package coordinator assembles the coordinator role: the catalog, and the
// execution of SQL statements for both HTTP and the PostgreSQL protocol.
// It owns no socket and no disk, so a simulation runs the same code as a process.
package coordinator

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/server/activity"
	"github.com/shardstat/shardstat/internal/server/backup"
	"github.com/shardstat/shardstat/internal/server/exporter"
)

// Config configures a Coordinator.
type Config struct {
	// Catalog.Consensus also holds what the parts share: Transport and Logger.
	Catalog service.Config
	// Mux receives the coordinator's handlers.
	Mux *rpc.Mux
	// SlowQueryThreshold is the duration from which a statement is logged. Zero is the default.
	SlowQueryThreshold time.Duration
	// MinTransferEntries is the number of entries that justifies a transfer to a driver. Fewer travel with the query. Zero is the default.
	MinTransferEntries int
	// Memory is the node's budget. Nil is unlimited.
	Memory *memory.Budget
	// Cores schedules what statements compute on the coordinator. Nil schedules nothing.
	Cores *cpu.Scheduler
	// OnQuery, if set, is called after each query of a table. Either result or err is nil.
	OnQuery func(result *Result, err error)
}

// Coordinator is a running coordinator. It is safe for concurrent use.
type Coordinator struct {
	catalog    *service.Service
	dispatcher *dispatch.Dispatcher
	activity   *activity.Registry
	backups    *backup.Manager
	onQuery    func(*Result, error)
	memory     *memory.Budget
	cores      coreShare
	// stopDispatcher ends the background work of dispatcher, and waits for that.
	stopDispatcher func()
	lookups        *sql.LookupCache
	transport      rpc.Transport
}

// lookupMemoryDivisor is the share of the budget for cached lookups. A coordinator ingests no batch, so that class leaves it unused.
const lookupMemoryDivisor = 8

// Start opens the coordinator's directory. It does not wait for other nodes.
func Start(config Config) (*Coordinator, error) {
	config.Catalog.Memory, config.Catalog.GetTableName = config.Memory, parseTableName
	catalogService, err := service.Open(config.Catalog)
	if err != nil {
		return nil, err
	}
	catalogService.Register(config.Mux)
	members := config.Catalog.Consensus
	logger := cmp.Or(members.Logger, slog.New(slog.DiscardHandler))
	c := &Coordinator{
		activity: activity.NewRegistry(activity.Config{
			Self: members.Name, ListMembers: catalogService.ListMembers, Transport: members.Transport,
			SlowQueryThreshold: config.SlowQueryThreshold, Logger: logger,
		}, config.Mux),
		catalog: catalogService,
		backups: backup.NewManager(catalogService, members.Transport, logger),
		dispatcher: dispatch.New(dispatch.Config{
			Transport: config.Catalog.Consensus.Transport, GetRoster: catalogService.GetRoster, MinTransferEntries: config.MinTransferEntries,
		}),
		onQuery: config.OnQuery,
		memory:  config.Memory,
		cores:   coreShare{cores: config.Cores, jobCounts: map[string]int{}},
		lookups: sql.NewLookupCache(config.Memory.GetTotalBytes() / lookupMemoryDivisor), transport: members.Transport,
	}
	c.activity.ServeReports(config.Mux, catalogService.LocateLeader, catalogService.RenewExportLease)
	exporter.BindProcedure.Handle(config.Mux, catalogService.LocateLeader, c.bindExport)
	exporter.RelayProbeProcedure.Handle(config.Mux, catalogService.LocateLeader, newProbeRelay(members.Transport))
	ctx, cancel := context.WithCancel(context.Background())
	var tasks panics.WaitGroup
	tasks.GoLoop(ctx, c.dispatcher.MonitorZones)
	tasks.GoLoop(ctx, c.dispatcher.RunWarmups)
	tasks.GoLoop(ctx, c.dispatcher.RunSpeedChecks)
	c.stopDispatcher = func() {
		cancel()
		tasks.Wait()
	}
	return c, nil
}

// GetCatalog returns the coordinator's member of the catalog.
func (c *Coordinator) GetCatalog() *service.Service { return c.catalog }

// GetActivity returns the statements in progress.
func (c *Coordinator) GetActivity() *activity.Registry { return c.activity }

// GetBackups returns the manager of backups and restores.
func (c *Coordinator) GetBackups() *backup.Manager { return c.backups }

// CheckReady returns an error that says what the coordinator waits for, or nil if it can serve requests.
func (c *Coordinator) CheckReady() error {
	status := c.catalog.GetConsensusStatus()
	if status.Leader.Name == "" {
		return errcode.New(errcode.CatalogUnavailable, "coordinator is %s: %s", status.Role, cmp.Or(status.Reason, "no leader is known"))
	}
	if status.IsLagging {
		return errcode.New(errcode.CatalogUnavailable, "coordinator is %s: catching up with the leader %s", status.Role, status.Leader.Name)
	}
	return c.catalog.CheckWorkerContact()
}

// checkLocalFaults refuses statements during a lasting fault of the disk or of the connection
// to the workers, so that clients try another coordinator instead of waiting for their timeouts.
func (c *Coordinator) checkLocalFaults() error {
	const maxFaultDuration = 10 * time.Second
	if faultTime := c.catalog.GetConsensusStatus().DiskFaultTime; !faultTime.IsZero() && time.Since(faultTime) > maxFaultDuration {
		return c.CheckReady()
	}
	return c.catalog.CheckWorkerContact()
}

// Close stops the coordinator.
func (c *Coordinator) Close() error {
	c.stopDispatcher()
	return c.catalog.Close()
}
