package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/internal/server/daemon"
)

// addClusterFlags registers the flags of every command that speaks the protocol between nodes.
func addClusterFlags(command *cobra.Command, options *daemon.ClusterOptions) {
	flags := command.Flags()
	flags.StringSliceVar(&options.Join, "join", nil, "every coordinator, as comma-separated `NAME=HOST:PORT` (required)")
	flags.StringVar(&options.Cluster, "cluster", "shardstat", "`NAME` of the cluster; nodes refuse calls from any other")
	flags.StringVar(&options.TLSDirectory, "tls-dir", "", "`DIR` made by 'shardstat cert create'; turns on TLS for every port")
	requireFlags(command, "join")
}

// addNodeFlags registers the flags that coordinators and workers share. The addresses in options are the defaults.
func addNodeFlags(command *cobra.Command, options *daemon.Options) {
	addClusterFlags(command, &options.ClusterOptions)
	flags := command.Flags()
	flags.StringVar(&options.Name, "name", getHostName(), "`NAME` of this node, unique in the cluster")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "`DIR` for this node's data (required)")
	flags.StringVar(&options.ListenAddress, "listen", options.ListenAddress, "`HOST:PORT` for other nodes")
	flags.StringVar(&options.HTTPAddress, "http", options.HTTPAddress, "`HOST:PORT` of the HTTP API")
	flags.Var(&options.Bandwidth, "bandwidth", "limit on this node's traffic in each direction, such as 100Mbit; without it, a worker plans queries for 10Gbit")
	flags.StringVar(&options.TokensFile, "tokens-file", "", "`FILE` made by 'shardstat token create'; read again at SIGHUP")
	flags.BoolVar(&options.Insecure, "insecure", false, "allow addresses other than loopback without TLS or tokens")
	flags.BoolVar(&options.EnableProfiling, "pprof", false, "serve /debug/pprof/ to the admin role")
	flags.IntVar(&options.ThreadCount, "threads", 0, "number of cores to use (default all)")
	flags.Var(&options.Memory, "memory", "this node's whole memory budget, such as 2GiB (default the cgroup's limit, or else the machine)")
	requireFlags(command, "data-dir")
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// getHostName returns "" if the system has no name, which the catalog then refuses.
func getHostName() string {
	name, _ := os.Hostname()
	return name
}
