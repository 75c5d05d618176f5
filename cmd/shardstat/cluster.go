package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/internal/rpc/link"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
)

const slowStartDelay = 15 * time.Second

func newClusterCommand() *cobra.Command {
	command := &cobra.Command{Use: "cluster", Short: "Run a whole cluster on this machine"}
	command.AddCommand(newClusterUpCommand())
	return command
}

func newClusterUpCommand() *cobra.Command {
	var config localcluster.Config
	var workerBandwidth, coordinatorBandwidth link.Rate
	var enableProfiling bool
	command := &cobra.Command{
		Use:   "up --workers N --data-dir DIR",
		Short: "Run every node as its own process on loopback, until SIGINT or SIGTERM",
		Long: `Run every node as its own process on loopback, until SIGINT or SIGTERM.

An existing DIR is reopened, and a larger --workers adds workers to it. While the
cluster accepts writes, DIR/cluster.json lists each node's addresses, process ID and
command line. Logs are in DIR/logs. A node that dies is not restarted.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Binary, err = os.Executable(); err != nil {
				return err
			}
			config.WorkerBandwidth, config.CoordinatorBandwidth = workerBandwidth.String(), coordinatorBandwidth.String()
			if enableProfiling {
				config.WorkerArguments, config.CoordinatorArguments = []string{"--pprof"}, []string{"--pprof"}
			}
			start := time.Now()
			notice := time.AfterFunc(slowStartDelay, func() {
				fmt.Fprintf(command.ErrOrStderr(), "Still starting. The logs in %s say what each node waits for.\n",
					filepath.Join(config.Directory, "logs"))
			})
			cluster, err := localcluster.Start(command.Context(), config)
			notice.Stop()
			if err != nil {
				return err
			}
			defer cluster.Stop()
			printCluster(command.ErrOrStderr(), cluster, config.Directory, time.Since(start))
			<-command.Context().Done()
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.Directory, "data-dir", "", "`DIR` for the data and logs of all nodes (required)")
	flags.IntVar(&config.WorkerCount, "workers", 0, "number of workers, at least 2 (default that of DIR)")
	flags.IntVar(&config.CoordinatorCount, "coordinators", 0, "number of coordinators (default that of DIR, or 3)")
	flags.Var(&workerBandwidth, "worker-bandwidth", "limit on each worker's traffic in each direction, such as 100Mbit")
	flags.Var(&coordinatorBandwidth, "coordinator-bandwidth", "limit on each coordinator's traffic in each direction, such as 10Mbit")
	flags.IntVar(&config.WorkerThreads, "worker-threads", 0, "cores per worker (default 1 if workers outnumber cores, else all)")
	flags.Var(&config.WorkerMemory, "worker-memory", "memory budget of each worker, such as 2GiB (default a share of the machine)")
	flags.Var(&config.CoordinatorMemory, "coordinator-memory", "memory budget of each coordinator (default a share of the machine)")
	flags.BoolVar(&config.FreePorts, "free-ports", false, "give a new cluster unused ports instead of those from 7400")
	flags.BoolVar(&enableProfiling, "pprof", false, "serve /debug/pprof/ on every node")
	requireFlags(command, "data-dir")
	return command
}

func printCluster(output io.Writer, cluster *localcluster.Cluster, directory string, elapsed time.Duration) {
	coordinators := cluster.ListCoordinators()
	fmt.Fprintf(output, "%d workers and %d coordinators are ready after %.1f s. Press Ctrl-C to stop them.\n",
		len(cluster.ListWorkers()), len(coordinators), elapsed.Seconds())
	fmt.Fprintf(output, "  Console:    %s\n", coordinators[0].HTTP)
	fmt.Fprintf(output, "  PostgreSQL: postgres://%s\n", coordinators[0].Postgres)
	fmt.Fprintf(output, "  Nodes:      %s\n", filepath.Join(directory, localcluster.DescriptionFile))
	if servers := strings.Join(localcluster.ListURLs(coordinators), ","); servers != localServers {
		fmt.Fprintf(output, "These are not the default addresses. For the client commands, run:\n  export SHARDSTAT_SERVER=%s\n", servers)
	}
}
