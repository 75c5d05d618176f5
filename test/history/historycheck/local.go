//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/shardstat/shardstat/test/history"
	"github.com/shardstat/shardstat/test/history/nemesis"
	"github.com/shardstat/shardstat/test/history/recorder"
)

// isolatedVariable is set in the environment of the child that runs in new namespaces.
const isolatedVariable = "HISTORYCHECK_ISOLATED"

func addClusterFlags(flags *flag.FlagSet) *nemesis.Config {
	config := nemesis.Config{IsIsolated: os.Getenv(isolatedVariable) != ""}
	flags.IntVar(&config.CoordinatorCount, "coordinators", 3, "number of coordinators, at least 3")
	flags.IntVar(&config.WorkerCount, "workers", 5, "number of workers, at least 4")
	flags.DurationVar(&config.ScrubInterval, "scrub-interval", 0, "the workers' --scrub-interval, or 0 for their default")
	flags.IntVar(&config.ZoneCount, "zones", 0, "number of zones of the workers, or 0 for their default zone")
	flags.BoolVar(&config.HasLoopDevices, "loop-devices", false, "put each node on a loop device, which allows power losses but no full disks; needs root")
	return &config
}

func runLocal(ctx context.Context, arguments []string) error {
	flags := flag.NewFlagSet("local", flag.ExitOnError)
	config := addRecorderFlags(flags)
	stallLimit := addStallLimitFlag(flags)
	clusterConfig := addClusterFlags(flags)
	hasTLS := flags.Bool("tls", false, "use TLS on every port")
	faultCount := flags.Int("fault-count", 12, "number of faults that the seed chooses")
	faultNames := flags.String("faults", "", "comma-separated faults to inject instead, from: "+strings.Join(nemesis.ListFaultNames(), " "))
	holdTime := flags.Duration("hold-time", 5*time.Second, "how long each fault lasts")
	_ = flags.Parse(arguments) // It exits on an error.
	if clusterConfig.CoordinatorCount < 3 || clusterConfig.WorkerCount < 4 {
		return fmt.Errorf("-coordinators is %d and -workers is %d, expected at least 3 and 4",
			clusterConfig.CoordinatorCount, clusterConfig.WorkerCount)
	}
	if config.ReplicaCount != 2 && config.ReplicaCount != 3 {
		return fmt.Errorf("-replicas is %d, expected 2 or 3", config.ReplicaCount)
	}
	switch {
	case clusterConfig.IsIsolated:
		if err := exec.Command("ip", "link", "set", "lo", "up").Run(); err != nil {
			return fmt.Errorf("ip link set lo up: %w", err)
		}
	case canIsolate(ctx):
		child := newIsolatedCommand(ctx, "/proc/self/exe", os.Args[1:]...)
		child.Stdout, child.Stderr = os.Stdout, os.Stderr
		return child.Run()
	case clusterConfig.HasLoopDevices:
		return errors.New("-loop-devices needs private namespaces, and so root, ip and nft")
	}

	if err := os.Mkdir(config.Directory, 0o755); err != nil {
		return err
	}
	clusterConfig.Binary, clusterConfig.Directory, clusterConfig.ReplicaCount = config.Binary, config.Directory, config.ReplicaCount
	if *hasTLS {
		clusterConfig.TLSDirectory = filepath.Join(config.Directory, "tls")
		config.CAFile = filepath.Join(clusterConfig.TLSDirectory, "ca.crt")
		if err := nemesis.CreateCertificates(config.Binary, clusterConfig.TLSDirectory); err != nil {
			return err
		}
	}
	return recordAndCheck(ctx, *config, *clusterConfig, *stallLimit, func(injector *nemesis.Nemesis) error {
		names := strings.Split(*faultNames, ",")
		if *faultNames == "" {
			names = injector.ChooseFaults(*faultCount)
		}
		return injector.Run(ctx, names, *holdTime)
	})
}

// recordAndCheck starts a cluster, calls injectFaults under load, and checks the history.
func recordAndCheck(
	ctx context.Context, config recorder.Config, clusterConfig nemesis.Config, stallLimit time.Duration, injectFaults func(*nemesis.Nemesis) error,
) (err error) {
	config.TokensFile = filepath.Join(config.Directory, "tokens")
	if config.AdminToken, err = nemesis.CreateAdminToken(config.Binary, config.TokensFile); err != nil {
		return fmt.Errorf("create a token: %w", err)
	}
	clusterConfig.TokensFile = config.TokensFile
	cluster, err := nemesis.NewCluster(ctx, clusterConfig)
	if err != nil {
		return err
	}
	config.ReloadTokens = cluster.ReloadTokens
	config.Coordinators, config.Workers = cluster.ListURLs()
	config.PostgresURLs = cluster.ListPostgresURLs()
	clients, err := recorder.New(config)
	if err != nil {
		return err
	}
	injector := nemesis.New(cluster, clients, config.Seed)
	err = cluster.Start(func(err error) { clients.RecordCondition("no node exits by itself", clients.GetTime(), err) })
	if err == nil && clients.WaitUntilHealthy(ctx) {
		var faultErr error
		err = clients.Run(ctx, func() { faultErr = injectFaults(injector) })
		err = errors.Join(err, faultErr, injector.ReadWithoutEachWorker(ctx))
		hasBackup := clients.BackUp(ctx)
		injector.QueryWithOneWorker(ctx)
		if cluster.Stop(); hasBackup {
			err = errors.Join(err, restoreIntoNewCluster(ctx, clients, clusterConfig))
		}
	}
	cluster.Stop()
	isCachedWindow := func(read history.Read) bool { return read.Stats.Cached && read.Query.WindowEnd != 0 }
	if config.ExtraReaderCount > 0 && !slices.ContainsFunc(clients.GetHistory().Reads, isCachedWindow) {
		err = errors.Join(err, errors.New("no query of the extra readers with a window has used a cached result"))
	}
	return errors.Join(err, saveAndCheck(clients.GetHistory(), config.Directory, stallLimit))
}

// restoreIntoNewCluster ends the history on a cluster with one worker fewer than source.
func restoreIntoNewCluster(ctx context.Context, clients *recorder.Recorder, source nemesis.Config) error {
	directory := filepath.Join(source.Directory, "restored")
	cluster, err := nemesis.NewCluster(ctx, nemesis.Config{
		Binary: source.Binary, Directory: directory, CoordinatorCount: source.CoordinatorCount, WorkerCount: source.WorkerCount - 1,
		ZoneCount: source.ZoneCount, TLSDirectory: source.TLSDirectory, TokensFile: source.TokensFile,
	})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	if err := cluster.Start(func(err error) { clients.RecordCondition("no node exits by itself", clients.GetTime(), err) }); err != nil {
		return err
	}
	coordinators, workers := cluster.ListURLs()
	clients.RestoreInto(ctx, coordinators, workers)
	return nil
}

// canIsolate reports whether this process may create namespaces, and has the programs that configure them.
func canIsolate(ctx context.Context) bool {
	return newIsolatedCommand(ctx, "sh", "-c", "ip link set lo up && nft add table inet probe").Run() == nil
}

// newIsolatedCommand returns a command with its own network and mounts, so that its packet filter affects nothing else.
func newIsolatedCommand(ctx context.Context, name string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, name, arguments...)
	command.Env = append(os.Environ(), isolatedVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGTERM}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	return command
}
