package localcluster

import (
	"context"
	"fmt"
	"syscall"
)

// getNode returns node id and its latest run. It panics if the cluster has no such node.
func (c *Cluster) getNode(id string) (Node, *process) {
	c.mu.Lock()
	defer c.mu.Unlock()
	node, found := c.nodes[id]
	if !found {
		panic(fmt.Sprintf("local cluster has no node %q", id))
	}
	return *node, c.processes[id]
}

func (c *Cluster) getProcess(id string) *process {
	_, running := c.getNode(id)
	return running
}

// KillNode sends SIGKILL to node id and waits until it has exited.
func (c *Cluster) KillNode(id string) { c.getProcess(id).kill() }

// StopNode shuts node id down gracefully and waits until it has exited.
func (c *Cluster) StopNode(id string) { c.getProcess(id).stop() }

// PauseNode sends SIGSTOP to node id. On Linux it waits until all threads have stopped, which on a busy machine takes milliseconds.
func (c *Cluster) PauseNode(id string) {
	paused := c.getProcess(id)
	if paused.command.Process.Signal(syscall.SIGSTOP) == nil {
		waitUntilStopped(paused.command.Process.Pid)
	}
}

// ResumeNode sends SIGCONT to node id.
func (c *Cluster) ResumeNode(id string) { c.getProcess(id).sendSignal(syscall.SIGCONT) }

// RestartNode kills node id if it is running, and starts it again at the same
// addresses. It does not wait until the node is ready.
func (c *Cluster) RestartNode(id string) error {
	c.KillNode(id)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.directoryLock == nil {
		return fmt.Errorf("restart node %s: the cluster is stopped", id)
	}
	if err := c.spawnNode(c.nodes[id]); err != nil {
		return err
	}
	return c.saveDescription()
}

// WaitUntilReady returns once node id answers /readyz with 200. It fails if the node exits.
func (c *Cluster) WaitUntilReady(ctx context.Context, id string) error {
	node, running := c.getNode(id)
	if err := running.waitUntilReady(ctx, c.probeClient, node.HTTP); err != nil {
		return fmt.Errorf("node %s: %w", id, err)
	}
	return nil
}
