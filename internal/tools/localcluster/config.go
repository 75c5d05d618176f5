package localcluster

import (
	"cmp"
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/base/memory"
)

// Limits on the size of a local cluster, which follow from the default ports.
const (
	MaxWorkerCount      = 5000
	MaxCoordinatorCount = 9
)

const (
	defaultCoordinatorCount = 3
	// A default budget is at least this large, even if the sum then exceeds the machine: most nodes use little of theirs.
	minWorkerMemory      memory.Size = 256 << 20
	minCoordinatorMemory memory.Size = 1 << 30
	// Workers start their day files in turns, after the default delay. A turn is about the time that those of 10^6 records each take.
	dayFileBuildersPerCore            = 2
	dayFileDelay, dayFileTurnDuration = 10 * time.Second, 10 * time.Second
)

// Config describes a local cluster.
type Config struct {
	// Binary is the path of the shardstat executable.
	Binary string
	// Directory holds the nodes' data directories and logs. An existing cluster in it is reopened.
	Directory string
	// WorkerCount may exceed that of a reopened cluster, which adds workers. Zero keeps the count.
	WorkerCount int
	// CoordinatorCount is 3 if zero. It cannot change once the cluster exists.
	CoordinatorCount int
	// ZoneCount, if positive, puts the worker with index i into zone i modulo ZoneCount.
	ZoneCount int
	// WorkerBandwidth and CoordinatorBandwidth limit each node's link, as in "100Mbit". Empty is unlimited.
	WorkerBandwidth, CoordinatorBandwidth string
	// FreePorts gives a new cluster unused ports instead of the default ones from 7400.
	// It also gets them while another local cluster has the default ones.
	FreePorts bool
	// WorkerThreads is each worker's GOMAXPROCS. Zero is 1 if workers outnumber cores, and all cores otherwise.
	WorkerThreads int
	// WorkerMemory and CoordinatorMemory are each node's budget. Nodes for which it is zero divide the machine's memory.
	WorkerMemory, CoordinatorMemory memory.Size
	// TLSDirectory, if set, holds the certificates with which every port uses TLS.
	TLSDirectory string
	// WorkerArguments and CoordinatorArguments are appended to the command lines of one role.
	WorkerArguments, CoordinatorArguments []string
}

// getWorkerThreads returns the workers' GOMAXPROCS, or 0 for the runtime's default.
func (c *Config) getWorkerThreads(workerCount int) int {
	if c.WorkerThreads == 0 && workerCount > runtime.NumCPU() {
		return 1
	}
	return c.WorkerThreads
}

// divideMemory returns the budget of each worker and of each coordinator on a machine of machineSize.
func (c *Config) divideMemory(machineSize memory.Size, workerCount, coordinatorCount int) (workerSize, coordinatorSize memory.Size) {
	divide := func(size memory.Size, nodeCount int) memory.Size { return size / memory.Size(nodeCount) >> 20 << 20 }
	coordinatorShare := divide(machineSize, workerCount+coordinatorCount)
	if c.WorkerMemory > 0 {
		coordinatorShare = divide(machineSize-c.WorkerMemory*memory.Size(workerCount), coordinatorCount)
	}
	coordinatorSize = cmp.Or(c.CoordinatorMemory, max(minCoordinatorMemory, coordinatorShare))
	workerShare := divide(machineSize-coordinatorSize*memory.Size(coordinatorCount), workerCount)
	return cmp.Or(c.WorkerMemory, max(minWorkerMemory, workerShare)), coordinatorSize
}

// formatCommand returns the arguments that the node commands and init share.
func (c *Config) formatCommand(subcommand string, layout *layout) []string {
	members := make([]string, len(layout.Coordinators))
	for index, ports := range layout.Coordinators {
		members[index] = formatCoordinatorID(index) + "=" + formatAddress(ports.RPC)
	}
	argv := []string{c.Binary, subcommand, "--cluster", layout.Cluster, "--join", strings.Join(members, ",")}
	if c.TLSDirectory != "" {
		argv = append(argv, "--tls-dir", c.TLSDirectory)
	}
	return argv
}

func (c *Config) describeNode(role, id string, ports nodePorts, bandwidth string, layout *layout) Node {
	scheme := "http://"
	if c.TLSDirectory != "" {
		scheme = "https://"
	}
	node := Node{ID: id, HTTP: scheme + formatAddress(ports.HTTP), RPC: formatAddress(ports.RPC), DataDir: c.Directory + "/" + id}
	node.Argv = append(c.formatCommand(role, layout),
		"--name", id, "--data-dir", node.DataDir, "--listen", node.RPC, "--http", formatAddress(ports.HTTP))
	if bandwidth != "" {
		node.Argv = append(node.Argv, "--bandwidth", bandwidth)
	}
	return node
}

// describeCluster returns the nodes of layout, none of them started.
func (c *Config) describeCluster(layout *layout) Description {
	var description Description
	machineSize, _ := memory.GetMachineSize() // If it is unknown, the minimums apply.
	workerMemory, coordinatorMemory := c.divideMemory(machineSize, len(layout.Workers), len(layout.Coordinators))
	for index, ports := range layout.Coordinators {
		node := c.describeNode("coordinator", formatCoordinatorID(index), ports, c.CoordinatorBandwidth, layout)
		node.Postgres = formatAddress(ports.Postgres)
		node.Argv = append(append(node.Argv, "--postgres", node.Postgres, "--memory", coordinatorMemory.String()), c.CoordinatorArguments...)
		description.Coordinators = append(description.Coordinators, node)
	}
	threadCount := c.getWorkerThreads(len(layout.Workers))
	for index, ports := range layout.Workers {
		node := c.describeNode("worker", "w"+strconv.Itoa(index), ports, c.WorkerBandwidth, layout)
		node.Argv = append(node.Argv, "--memory", workerMemory.String())
		if c.ZoneCount > 0 {
			node.Argv = append(node.Argv, "--zone", "zone-"+strconv.Itoa(index%c.ZoneCount))
		}
		if threadCount > 0 {
			node.Argv = append(node.Argv, "--threads", strconv.Itoa(threadCount))
			// Unlike the flag, the variable keeps the runtime from first allocating for every core.
			node.environment = append(node.environment, "GOMAXPROCS="+strconv.Itoa(threadCount))
		}
		if threadCount == 1 {
			node.Argv = append(node.Argv, "--shared-core")
		}
		// A restart seals every extent. If 1,000 workers built their day files at once, they would need at least 30 GB more memory.
		if turn := index / (dayFileBuildersPerCore * runtime.NumCPU()); turn > 0 {
			node.environment = append(node.environment, "SHARDSTAT_DAY_FILE_DELAY="+(dayFileDelay+time.Duration(turn)*dayFileTurnDuration).String())
		}
		node.Argv = append(node.Argv, c.WorkerArguments...)
		description.Workers = append(description.Workers, node)
	}
	return description
}

func formatCoordinatorID(index int) string { return "c" + strconv.Itoa(index) }

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
