package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/vfs"
)

// The first default port of each kind. Every port of a local cluster lies below
// the kernel's ephemeral range, where an outgoing connection could take the
// port of a node that is restarting.
const (
	defaultReservationPort  = 7399
	coordinatorHTTPPort     = 7400
	coordinatorPostgresPort = 7432
	coordinatorRPCPort      = 7464
	workerHTTPPort          = 7500
	workerRPCPort           = workerHTTPPort + MaxWorkerCount
)

// Free ports are allocated in aligned blocks from [firstFreePort, firstEphemeralPort).
const (
	portsPerBlock      = 64
	firstFreePort      = (workerRPCPort + MaxWorkerCount + portsPerBlock) / portsPerBlock * portsPerBlock
	firstEphemeralPort = 32768
	freeBlockCount     = (firstEphemeralPort - firstFreePort) / portsPerBlock
)

// portPool allocates unused ports. It listens on the first port of each block
// that it uses, so that other clusters skip the block even while a node is down.
// It also records itself as the block's owner, so that they skip it while the whole cluster is stopped.
type portPool struct {
	// directory is the absolute path of the cluster.
	directory    string
	reservations []net.Listener
	// nextPort is the next candidate in the newest block; a multiple of portsPerBlock if there is none.
	nextPort int
}

// reserveBlockOf reports whether it newly reserved the block that contains port. All default ports form one block.
func (p *portPool) reserveBlockOf(port int) bool {
	reservationPort := port - port%portsPerBlock
	if port < firstFreePort {
		reservationPort = defaultReservationPort
	}
	listener, err := net.Listen("tcp", formatAddress(reservationPort))
	if err != nil {
		return false
	}
	p.reservations = append(p.reservations, listener)
	recordBlockOwner(reservationPort, p.directory)
	return true
}

func (p *portPool) allocatePort() (int, error) {
	for {
		if p.nextPort%portsPerBlock == 0 {
			if err := p.reserveFreeBlock(); err != nil {
				return 0, err
			}
		}
		port := p.nextPort
		p.nextPort++
		if checkAddressIsFree(formatAddress(port)) == nil {
			return port, nil
		}
	}
}

// reserveFreeBlock takes the block of a stopped cluster only if no other is left.
func (p *portPool) reserveFreeBlock() error {
	for _, mayHaveOwner := range []bool{false, true} {
		for _, block := range rand.Perm(freeBlockCount) {
			if start := firstFreePort + block*portsPerBlock; (mayHaveOwner || !hasBlockOwner(start)) && p.reserveBlockOf(start) {
				p.nextPort = start + 1
				return nil
			}
		}
	}
	return fmt.Errorf("no free loopback port in [%d, %d)", firstFreePort, firstEphemeralPort)
}

func (p *portPool) release() {
	for _, listener := range p.reservations {
		listener.Close()
	}
	p.reservations = nil
}

// ReservePorts returns portCount free loopback ports for a server that runs beside a cluster.
// The kernel never assigns them, and no cluster chooses them before release is called.
func ReservePorts(portCount int) (ports []int, release func(), err error) {
	pool, ports := new(portPool), make([]int, portCount)
	for index := range ports {
		if ports[index], err = pool.allocatePort(); err != nil {
			pool.release()
			return nil, nil, err
		}
	}
	return ports, pool.release, nil
}

// waitForPreviousNodes waits until the ports and directories of description are free. The nodes of
// a launcher that was killed exit after it. If the wait times out, the start fails with the cause.
func waitForPreviousNodes(ctx context.Context, description Description) {
	const exitTimeout = 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, exitTimeout)
	defer cancel()
	nodes := slices.Concat(description.Coordinators, description.Workers)
	for checkPorts(description) != nil || slices.ContainsFunc(nodes, isDirectoryLocked) {
		if clock.Sleep(ctx, maxProbeInterval) != nil {
			return
		}
	}
}

// isDirectoryLocked excludes forks for the same reason as checkAddressIsFree.
func isDirectoryLocked(node Node) bool {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	lock, err := vfs.OS.Lock(node.DataDir)
	if err == nil {
		lock.Close()
	}
	return err != nil && !errors.Is(err, fs.ErrNotExist)
}

// checkPorts fails if an address of description is in use. Otherwise the
// readiness probe could mistake another cluster's node for one of this cluster.
func checkPorts(description Description) error {
	for _, node := range slices.Concat(description.Coordinators, description.Workers) {
		_, httpAddress, _ := strings.Cut(node.HTTP, "://")
		for _, address := range []string{httpAddress, node.RPC, node.Postgres} {
			if address == "" {
				continue
			}
			if err := checkAddressIsFree(address); err != nil {
				return fmt.Errorf("node %s needs address %s: %w", node.ID, address, err)
			}
		}
	}
	return nil
}

// checkAddressIsFree listens on address for a moment. It excludes forks meanwhile, because a
// child would keep the listener open until its exec.
func checkAddressIsFree(address string) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}
