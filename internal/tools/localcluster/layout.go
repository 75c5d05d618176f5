package localcluster

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
)

const (
	layoutFile    = "layout.json"
	layoutVersion = 1
)

// layout is what a cluster keeps between runs, so that it reopens at the same addresses.
type layout struct {
	Version int    `json:"version"`
	Cluster string `json:"cluster"`
	// Initialized is set once init has succeeded; init never runs again.
	Initialized  bool        `json:"initialized"`
	FreePorts    bool        `json:"free_ports"`
	Coordinators []nodePorts `json:"coordinators"`
	Workers      []nodePorts `json:"workers"`
}

type nodePorts struct {
	RPC      int `json:"rpc"`
	HTTP     int `json:"http"`
	Postgres int `json:"postgres,omitempty"`
}

// loadLayout returns the layout stored in the cluster's directory, or a new one without nodes.
func loadLayout(config *Config) (*layout, error) {
	path := filepath.Join(config.Directory, layoutFile)
	stored := new(layout)
	switch err := readJSON(path, stored); {
	case errors.Is(err, fs.ErrNotExist):
		name := "local-" + strings.ToLower(rand.Text()[:8])
		return &layout{Version: layoutVersion, Cluster: name}, nil
	case err != nil:
		return nil, err
	case stored.Version != layoutVersion:
		return nil, fmt.Errorf("%s has version %d; this release reads version %d", path, stored.Version, layoutVersion)
	}
	return stored, nil
}

func (l *layout) save(directory string) error {
	return writeJSON(filepath.Join(directory, layoutFile), l)
}

// resize assigns ports to the nodes that config adds.
func (l *layout) resize(config *Config, pool *portPool) error {
	workerCount := cmp.Or(config.WorkerCount, len(l.Workers))
	coordinatorCount := cmp.Or(config.CoordinatorCount, len(l.Coordinators), defaultCoordinatorCount)
	switch {
	case workerCount == 0:
		return fmt.Errorf("%s holds no cluster yet, so it needs a worker count (--workers)", config.Directory)
	case workerCount < 2 || workerCount > MaxWorkerCount:
		return fmt.Errorf("worker count %d is outside [2, %d]: every batch is stored on two workers", workerCount, MaxWorkerCount)
	case workerCount < len(l.Workers):
		return fmt.Errorf("worker count %d is below the %d workers of %s; a local cluster cannot shrink", workerCount, len(l.Workers), config.Directory)
	case coordinatorCount < 1 || coordinatorCount > MaxCoordinatorCount:
		return fmt.Errorf("coordinator count %d is outside [1, %d]", coordinatorCount, MaxCoordinatorCount)
	case len(l.Coordinators) > 0 && coordinatorCount != len(l.Coordinators):
		return fmt.Errorf("coordinator count %d differs from the %d coordinators in %s", coordinatorCount, len(l.Coordinators), config.Directory)
	}
	if len(l.Coordinators) == 0 {
		l.FreePorts = config.FreePorts || !pool.reserveBlockOf(coordinatorHTTPPort)
	}
	for _, nodes := range [][]nodePorts{l.Coordinators, l.Workers} {
		for _, ports := range nodes {
			pool.reserveBlockOf(ports.RPC)
			pool.reserveBlockOf(ports.HTTP)
		}
	}
	var err error
	choosePort := func(defaultPort int) (port int) {
		if !l.FreePorts || err != nil {
			return defaultPort
		}
		port, err = pool.allocatePort()
		return port
	}
	for index := len(l.Coordinators); index < coordinatorCount; index++ {
		l.Coordinators = append(l.Coordinators, nodePorts{
			RPC:      choosePort(coordinatorRPCPort + index),
			HTTP:     choosePort(coordinatorHTTPPort + index),
			Postgres: choosePort(coordinatorPostgresPort + index),
		})
	}
	for index := len(l.Workers); index < workerCount; index++ {
		l.Workers = append(l.Workers, nodePorts{RPC: choosePort(workerRPCPort + index), HTTP: choosePort(workerHTTPPort + index)})
	}
	return err
}
