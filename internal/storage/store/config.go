package store

import (
	"cmp"
	"log/slog"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// maxOpenFiles bounds the descriptors of segment files. Reopening one costs a few
// microseconds, which only a query that reads more files than this from the disk pays.
const maxOpenFiles = 512

// maxOpenLogs bounds the descriptors of the logs that await an append. A backfill has an open extent for each shard and day.
const maxOpenLogs = 128

// Config configures a Store.
type Config struct {
	FS        vfs.FS
	Directory string
	// Policy is DefaultPolicy if zero.
	Policy Policy
	// Resources is what the store shares with the rest of the worker.
	Resources Resources
	// Seed spreads the compactions of different workers over time.
	Seed   uint64
	Logger *slog.Logger
	// OnIdle, if set, is called whenever compaction has finished all its work.
	OnIdle func()
	// RunLongTask, if set, runs each build or merge that takes milliseconds. Its calls can overlap.
	RunLongTask func(task func())
	// OnDamage, if set, is called once when a copy is found to be damaged. It must not block.
	OnDamage func(snapshot.ExtentID)
}

// Resources is a worker's memory and cores. The zero value is one core and unlimited memory.
type Resources struct {
	Memory    *memory.Budget
	Cores     *cpu.Scheduler
	CoreCount int
	// DirectBuffers, if set, lets the large reads of queries and of the scrubber bypass the operating system's cache.
	DirectBuffers *pagefile.DirectBuffers
}

func (c Config) applyDefaults() Config {
	c.FS = vfs.LimitOpenFiles(c.FS, maxOpenFiles)
	c.Resources.CoreCount = max(1, c.Resources.CoreCount)
	c.Policy = cmp.Or(c.Policy, DefaultPolicy).applyBudget(c.Resources).applyJitter(c.Seed)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	return c
}
