// Package localcluster runs a cluster on loopback, with every node as a process of its own.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

// Cluster is a running local cluster. It is safe for concurrent use, and never
// restarts a node by itself.
type Cluster struct {
	directory     string
	directoryLock *os.File
	ports         portPool
	probeClient   *http.Client

	mu          sync.Mutex
	description Description
	// nodes points into description.
	nodes map[string]*Node
	// processes holds the latest run of each node.
	processes map[string]*process
}

// Start creates or reopens the cluster in config.Directory, and returns once it
// accepts writes. ctx bounds only the start. After an error no node is running.
func Start(ctx context.Context, config Config) (_ *Cluster, err error) {
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return nil, err
	}
	if config.Binary, err = filepath.Abs(config.Binary); err != nil {
		return nil, err
	}
	directoryLock, err := lockDirectory(config.Directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{
		directory:     config.Directory,
		directoryLock: directoryLock,
		ports:         portPool{directory: config.Directory},
		nodes:         map[string]*Node{},
		processes:     map[string]*process{},
	}
	if err := cluster.start(ctx, &config); err != nil {
		cluster.Kill()
		return nil, err
	}
	return cluster, nil
}

func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Join(directory, "logs"), 0o750); err != nil {
		return nil, err
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("another cluster is running in %s", directory)
		}
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	}
	return file, nil
}

func (c *Cluster) start(ctx context.Context, config *Config) error {
	c.removeDescription()
	layout, err := loadLayout(config)
	if err != nil {
		return err
	}
	if c.probeClient, err = newProbeClient(config.TLSDirectory); err != nil {
		return err
	}
	if err := layout.resize(config, &c.ports); err != nil {
		return err
	}
	c.description = config.describeCluster(layout)
	if layout.Initialized {
		waitForPreviousNodes(ctx, c.description)
	}
	if err := checkPorts(c.description); err != nil {
		return err
	}
	if err := layout.save(c.directory); err != nil {
		return err
	}
	return c.startNodes(ctx, config, layout)
}

// startNodes fails as soon as any node exits, because the others may wait for it indefinitely.
func (c *Cluster) startNodes(ctx context.Context, config *Config, layout *layout) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	if err := c.spawnNodes(c.description.Coordinators, abort); err != nil {
		return err
	}
	if err := c.initializeOnce(ctx, config, layout); err != nil {
		return err
	}
	if err := c.waitForNodes(ctx, c.description.Coordinators); err != nil {
		return err
	}
	if err := c.spawnNodes(c.description.Workers, abort); err != nil {
		return err
	}
	if err := c.waitForNodes(ctx, c.description.Workers); err != nil {
		return err
	}
	return c.saveDescription()
}

func (c *Cluster) initializeOnce(ctx context.Context, config *Config, layout *layout) error {
	if layout.Initialized {
		return nil
	}
	initProcess, err := startProcess(config.formatCommand("init", layout), nil, c.GetLogPath("init"))
	if err != nil {
		return err
	}
	if err := initProcess.waitForSuccess(ctx); err != nil && !c.isInitialized(ctx) {
		return cmp.Or(context.Cause(ctx), fmt.Errorf("init: %w", err))
	}
	layout.Initialized = true
	return layout.save(c.directory)
}

// isInitialized reports whether the coordinators become ready, as they do if a start was interrupted before it recorded its init.
func (c *Cluster) isInitialized(ctx context.Context) bool {
	const readyTimeout = 30 * time.Second
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	return c.waitForNodes(ctx, c.description.Coordinators) == nil
}

func (c *Cluster) spawnNodes(nodes []Node, onExit func(error)) error {
	for index := range nodes {
		c.nodes[nodes[index].ID] = &nodes[index]
		if err := c.spawnNode(&nodes[index]); err != nil {
			return err
		}
		go func(id string, running *process) {
			<-running.exited
			onExit(fmt.Errorf("node %s exited: %w", id, running.describeExit()))
		}(nodes[index].ID, c.processes[nodes[index].ID])
	}
	return nil
}

func (c *Cluster) spawnNode(node *Node) error {
	running, err := startProcess(node.Argv, node.environment, c.GetLogPath(node.ID))
	if err != nil {
		return fmt.Errorf("start node %s: %w", node.ID, err)
	}
	node.PID, c.processes[node.ID] = running.command.Process.Pid, running
	return nil
}

func (c *Cluster) waitForNodes(ctx context.Context, nodes []Node) error {
	for _, node := range nodes {
		if err := c.WaitUntilReady(ctx, node.ID); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) saveDescription() error {
	return writeJSON(filepath.Join(c.directory, DescriptionFile), c.description)
}

func (c *Cluster) removeDescription() { os.Remove(filepath.Join(c.directory, DescriptionFile)) }

// ListCoordinators returns the coordinators "c0", "c1" and so on.
func (c *Cluster) ListCoordinators() []Node { return c.cloneNodes(c.description.Coordinators) }

// ListWorkers returns the workers "w0", "w1" and so on.
func (c *Cluster) ListWorkers() []Node { return c.cloneNodes(c.description.Workers) }

func (c *Cluster) cloneNodes(nodes []Node) []Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(nodes)
}

// GetLogPath returns the file that receives the output of node id.
func (c *Cluster) GetLogPath(id string) string { return filepath.Join(c.directory, "logs", id+".log") }

// Stop shuts down the workers, then the coordinators, and removes the description.
// The data stays. Stop and Kill may be called repeatedly.
func (c *Cluster) Stop() { c.endNodes((*process).stop) }

// Kill is Stop with SIGKILL, as in a crash of every process.
func (c *Cluster) Kill() { c.endNodes((*process).kill) }

func (c *Cluster) endNodes(endProcess func(*process)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.directoryLock == nil {
		return
	}
	c.removeDescription()
	for _, nodes := range [][]Node{c.description.Workers, c.description.Coordinators} {
		var group sync.WaitGroup
		for _, node := range nodes {
			if running := c.processes[node.ID]; running != nil {
				group.Go(func() { endProcess(running) })
			}
		}
		group.Wait()
	}
	c.ports.release()
	// Closing is not enough: a child that is between fork and exec shares the descriptor.
	_ = syscall.Flock(int(c.directoryLock.Fd()), syscall.LOCK_UN)
	c.directoryLock.Close()
	c.directoryLock = nil
}
