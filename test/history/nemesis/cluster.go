//go:build linux

// Package nemesis runs a cluster of real processes on loopback, and injects faults into it.
//
// # Faults
//
//   - Processes: kills, restarts and pauses of a worker or the leader; all nodes at once; each zone in turn; a zone with the leader; all
//     workers but one; a drain; a worker that stays down until it is replaced.
//   - Network: isolation; loss of what a node sends or receives, or of the connections that it opens or accepts; random splits, one-way
//     too; one cut link; a driver that reaches only the coordinators; 10% packet loss.
//   - Disks: wipe, rollback, truncation, corruption and deleted files, also under a running worker or while all nodes are down; a full
//     disk.
//   - Power: loss of all unsynced writes, on one node or on all. Each node then has an ext4 file system on a loop device, which is shut
//     down without a flush.
//   - Reads: bit flips, zeroed pages, misplaced pages and I/O errors. The node must replace each such file with its scrubber off.
//   - Clocks: a step of 10 s to 40 days in either direction, with or without a restart; all clocks wrong by different amounts.
//   - Copies: a rebalance during random faults; changes between two and three copies with a lost disk; two lost disks with three copies.
//   - Load: 400 shuffles and 400 writes at once; overlapping random faults.
package nemesis

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shardstat/shardstat/test/history"
	"github.com/shardstat/shardstat/test/history/injector"
	"github.com/shardstat/shardstat/test/history/recorder"
)

const (
	startTimeout = time.Minute
	// repairDelay is shorter than the default, so that repairs overlap the faults.
	repairDelay = "2s"
	// firstGroupID is the group ID of the first node. The packet filter tells nodes apart by it.
	firstGroupID = 61000
)

// Config describes a new cluster.
type Config struct {
	Binary, Directory             string
	CoordinatorCount, WorkerCount int
	// ReplicaCount is the number of copies that the clients give their tables.
	ReplicaCount int
	// IsIsolated says that this process is root in its own network and mount
	// namespaces, which partitions and full disks need.
	IsIsolated bool
	// ScrubInterval is the workers' --scrub-interval, or 0 for their default.
	ScrubInterval time.Duration
	// ZoneCount is the number of zones that the workers are divided into, or 0 for their default zone.
	ZoneCount int
	// TLSDirectory is every node's --tls-dir, or "" for no TLS.
	TLSDirectory string
	// TokensFile is every node's --tokens-file.
	TokensFile string
	// HasLoopDevices puts every node on an ext4 file system of its own, which a power loss needs. It requires IsIsolated.
	HasLoopDevices bool
}

// hasTmpfs reports whether the first coordinator and the first worker have a disk that can be filled.
func (c Config) hasTmpfs() bool { return c.IsIsolated && !c.HasLoopDevices }

// node is an entry of cluster.json with its current process.
type node struct {
	ID, HTTP, RPC, Postgres string
	DataDirectory           string `json:"data_dir"`
	Argv                    []string

	groupID      int
	zone         string
	isMountPoint bool
	// process is nil while the node is stopped.
	process *process
}

type process struct {
	*os.Process
	isKilled atomic.Bool
	exited   chan struct{}
}

// Cluster owns the processes of all nodes. One goroutine at a time uses it.
type Cluster struct {
	config                Config
	coordinators, workers []*node
	// reportCrash is called when a node exits without having been killed.
	reportCrash func(error)
}

// NewCluster creates the cluster with `cluster up` and stops it again, so that
// Start can run each node's argv as a child of this process.
func NewCluster(ctx context.Context, config Config) (*Cluster, error) {
	dataDirectory := filepath.Join(config.Directory, "cluster")
	launcher := exec.Command(config.Binary, "cluster", "up", "--free-ports", "--data-dir", dataDirectory,
		"--workers", fmt.Sprint(config.WorkerCount), "--coordinators", fmt.Sprint(config.CoordinatorCount), "--worker-threads", "2")
	if err := launcher.Start(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	content, err := os.ReadFile(filepath.Join(dataDirectory, "cluster.json"))
	for err != nil && recorder.Sleep(ctx, 50*time.Millisecond) {
		content, err = os.ReadFile(filepath.Join(dataDirectory, "cluster.json"))
	}
	if err := errors.Join(err, launcher.Process.Signal(syscall.SIGTERM), launcher.Wait()); err != nil {
		return nil, fmt.Errorf("cluster up in %s: %w", dataDirectory, err)
	}
	var description struct{ Coordinators, Workers []*node }
	if err := json.Unmarshal(content, &description); err != nil {
		return nil, fmt.Errorf("cluster.json: %w", err)
	}
	cluster := &Cluster{config: config, coordinators: description.Coordinators, workers: description.Workers}
	cluster.configureNodes()
	if config.IsIsolated {
		err = errors.Join(cluster.installPacketFilter(), cluster.mountFileSystems())
	}
	return cluster, err
}

func (c *Cluster) configureNodes() {
	for index, node := range c.listNodes() {
		node.groupID, node.Argv = firstGroupID+index, append(node.Argv, "--tokens-file", c.config.TokensFile)
		if c.config.TLSDirectory != "" {
			node.Argv = append(node.Argv, "--tls-dir", c.config.TLSDirectory)
			node.HTTP = strings.Replace(node.HTTP, "http://", "https://", 1)
		}
	}
	for _, node := range c.coordinators {
		node.Argv = append(node.Argv, "--repair-delay", repairDelay)
	}
	for index, node := range c.workers {
		// Repairs then meet slim and full segments on either side.
		node.Argv = append(node.Argv, fmt.Sprint("--slim-segments=", index%3 != 2))
		if c.config.ScrubInterval != 0 {
			node.Argv = append(node.Argv, "--scrub-interval", c.config.ScrubInterval.String())
		}
		if c.config.ZoneCount > 0 {
			node.zone = formatZone(index % c.config.ZoneCount)
			node.Argv = append(node.Argv, "--zone", node.zone)
		}
	}
}

func formatZone(index int) string { return fmt.Sprint("zone-", index) }

func (c *Cluster) mountFileSystems() (err error) {
	if !c.config.HasLoopDevices {
		return errors.Join(c.coordinators[0].moveToTmpfs(), c.workers[0].moveToTmpfs())
	}
	for _, node := range c.listNodes() {
		err = errors.Join(err, node.moveToLoopDevice())
	}
	return err
}

// CreateCertificates fills a new tlsDirectory for nodes on loopback.
func CreateCertificates(binary, tlsDirectory string) error {
	return runProgram(binary, "cert", "create", "--tls-dir", tlsDirectory, "--host", "127.0.0.1")
}

// CreateAdminToken adds a token to tokensFile.
func CreateAdminToken(binary, tokensFile string) (string, error) {
	output, err := exec.Command(binary, "token", "create", "--tokens-file", tokensFile, "--role", "admin").Output()
	return strings.TrimSpace(string(output)), err
}

// ReloadTokens makes the coordinators read their tokens file again. All of them must be running.
func (c *Cluster) ReloadTokens() {
	for _, node := range c.coordinators {
		node.sendSignal(syscall.SIGHUP)
	}
}

func runProgram(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %s", name, arguments, err, output)
	}
	return nil
}

// ListURLs returns the base URLs of the HTTP API.
func (c *Cluster) ListURLs() (coordinators, workers []string) {
	return listURLs(c.coordinators), listURLs(c.workers)
}

// ListPostgresURLs returns the URLs of the coordinators' PostgreSQL ports.
func (c *Cluster) ListPostgresURLs() (urls []string) {
	for _, node := range c.coordinators {
		urls = append(urls, history.PostgresScheme+node.Postgres)
	}
	return urls
}

func listURLs(nodes []*node) (urls []string) {
	for _, node := range nodes {
		urls = append(urls, node.HTTP)
	}
	return urls
}

func (c *Cluster) listNodes() []*node { return slices.Concat(c.coordinators, c.workers) }

// Start starts all nodes. From then on, reportCrash is called for each that exits by itself.
func (c *Cluster) Start(reportCrash func(error)) error {
	c.reportCrash = reportCrash
	return c.startStoppedNodes()
}

// Stop kills all nodes.
func (c *Cluster) Stop() { killNodes(c.listNodes()...) }

// startStoppedNodes starts the nodes that were killed or have crashed, and resumes those that are paused.
func (c *Cluster) startStoppedNodes() (err error) {
	for _, node := range c.listNodes() {
		if node.process == nil || node.process.Signal(syscall.SIGCONT) != nil {
			err = errors.Join(err, c.startNode(node))
		}
	}
	return err
}

func (c *Cluster) startNode(node *node) error {
	log, err := os.OpenFile(filepath.Join(c.config.Directory, node.ID+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(node.Argv[0], node.Argv[1:]...)
	command.Stdout, command.Stderr = log, log
	// Faults keep the extents small, and the processes short-lived. Each sealed extent gets a day file at once all the same.
	command.Env = append(os.Environ(), injector.ControlVariable+"="+node.getControlPath(), "SHARDSTAT_DAY_FILE_RECORDS=1", "SHARDSTAT_DAY_FILE_DELAY=0s",
		"SHARDSTAT_CACHED_RECORDS=1")
	// In the caller's process group, a paused node gets SIGHUP when the caller's shell exits.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if c.config.IsIsolated {
		command.SysProcAttr.Credential = &syscall.Credential{Gid: uint32(node.groupID)}
	}
	if err := command.Start(); err != nil {
		return err
	}
	started := &process{Process: command.Process, exited: make(chan struct{})}
	node.process = started
	go func() {
		defer close(started.exited)
		if err := command.Wait(); !started.isKilled.Load() {
			c.reportCrash(errors.Join(fmt.Errorf("%s exited; see %s", node.ID, log.Name()), err))
		}
	}()
	return nil
}

// sendSignal ignores a node that has exited, because reportCrash has reported that.
func (n *node) sendSignal(signal syscall.Signal) {
	if n.process != nil {
		_ = n.process.Signal(signal)
	}
}

func killNodes(nodes ...*node) { stopNodes(syscall.SIGKILL, nodes...) }

// stopNodes sends signal to all nodes before it waits for any to exit.
func stopNodes(signal syscall.Signal, nodes ...*node) {
	for _, node := range nodes {
		if node.process != nil {
			node.process.isKilled.Store(true)
			node.sendSignal(signal)
		}
	}
	for _, node := range nodes {
		if node.process != nil {
			<-node.process.exited
			node.process = nil
		}
	}
}
