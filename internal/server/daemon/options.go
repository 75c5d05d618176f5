package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/link"
	"github.com/shardstat/shardstat/internal/rpc/tcp"
	"github.com/shardstat/shardstat/internal/server/pki"
)

// ClusterOptions says how to reach the coordinators.
type ClusterOptions struct {
	Cluster string
	// Join lists the coordinators as NAME=HOST:PORT. A worker may omit NAME=.
	Join []string
	// TLSDirectory holds the files of package pki, or is empty for plain connections.
	TLSDirectory string
}

// Options configures the process of one node.
type Options struct {
	ClusterOptions
	Name          string
	DataDirectory string
	// ListenAddress is for other nodes, and HTTPAddress for clients.
	ListenAddress, HTTPAddress string
	Bandwidth                  link.Rate
	// TokensFile is empty if clients need no token.
	TokensFile string
	// Insecure allows an address other than loopback without TLS or without tokens.
	Insecure        bool
	EnableProfiling bool
	// ThreadCount is GOMAXPROCS, or 0 for the runtime's default.
	ThreadCount int
	// Memory is the node's whole budget, or 0 for the limit of its cgroup or machine.
	Memory memory.Size
}

// parseJoin returns the coordinators. Only a worker can do without their names.
func (o *ClusterOptions) parseJoin(needsNames bool) ([]rpc.Peer, error) {
	if len(o.Join) == 0 {
		return nil, errors.New("--join lists no coordinator")
	}
	var peers []rpc.Peer
	for _, entry := range o.Join {
		name, address, hasName := strings.Cut(strings.TrimSpace(entry), "=")
		if !hasName {
			name, address = "", name
		}
		if _, _, err := net.SplitHostPort(address); err != nil || strings.Contains(address, "/") || needsNames && name == "" {
			return nil, fmt.Errorf(
				"--join entry %q is not NAME=HOST:PORT, with the --name and the --listen address of a coordinator", entry)
		}
		if slices.ContainsFunc(peers, func(peer rpc.Peer) bool { return peer.Address == address || name != "" && peer.Name == name }) {
			return nil, fmt.Errorf("--join entry %q repeats a name or an address", entry)
		}
		peers = append(peers, rpc.Peer{Name: name, Address: address})
	}
	return peers, nil
}

// Connect returns a transport for a program that is not a node, and the coordinators.
func (o *ClusterOptions) Connect() (*tcp.Transport, []rpc.Peer, error) {
	coordinators, err := o.parseJoin(true)
	if err != nil {
		return nil, nil, err
	}
	identity, err := pki.Load(o.TLSDirectory)
	if err != nil {
		return nil, nil, err
	}
	return tcp.New(tcp.Config{Cluster: o.Cluster, TLS: identity.NewPeerConfig()}), coordinators, nil
}

// resolveListenAddress resolves the value of flag, and refuses to expose an unprotected node.
func (o *Options) resolveListenAddress(flag, address string) (*net.TCPAddr, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flag, err)
	}
	if !resolved.IP.IsLoopback() && !o.Insecure && (o.TLSDirectory == "" || o.TokensFile == "") {
		return nil, fmt.Errorf("%s %s is not a loopback address, so it needs both --tls-dir and --tokens-file, or --insecure",
			flag, address)
	}
	return resolved, nil
}

// getAdvertisedAddress returns the address at which others reach listener, which was opened on address.
func getAdvertisedAddress(advertisedHost, address string, listener net.Listener) (string, error) {
	bound := listener.Addr().(*net.TCPAddr)
	host, _, err := net.SplitHostPort(address)
	if bound.IP.IsUnspecified() && advertisedHost == "" {
		host, err = os.Hostname()
	}
	return net.JoinHostPort(cmp.Or(advertisedHost, host), fmt.Sprint(bound.Port)), err
}
