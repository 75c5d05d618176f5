package clustertest

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/server/pki"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
)

// SecuredCluster uses TLS and tokens, both created with the command line.
type SecuredCluster struct {
	*localcluster.Cluster
	TLSDirectory, CAFile, TokensFile string
	// TokenByRole has a token for each of "read", "write" and "admin". Its description is the role followed by "-user".
	TokenByRole map[string]string
}

// StartSecured is like Start, but adds TLS and tokens to config. certificateArguments are passed to `shardstat cert create`.
func StartSecured(t testing.TB, config localcluster.Config, certificateArguments ...string) *SecuredCluster {
	t.Helper()
	c := &SecuredCluster{TLSDirectory: t.TempDir(), TokensFile: filepath.Join(t.TempDir(), "tokens"), TokenByRole: map[string]string{}}
	c.CAFile = filepath.Join(c.TLSDirectory, pki.AuthorityFile)
	_, err := RunCommand(t, append([]string{"cert", "create", "--tls-dir", c.TLSDirectory}, certificateArguments...)...)
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(c.TLSDirectory, pki.AuthorityKeyFile)), "nodes do not need the authority's key")
	for _, role := range []string{"read", "write", "admin"} {
		c.TokenByRole[role], err = RunCommand(t, "token", "create", "--tokens-file", c.TokensFile, "--role", role, "--description", role+"-user")
		require.NoError(t, err)
	}
	arguments := []string{"--tokens-file", c.TokensFile}
	config.TLSDirectory = c.TLSDirectory
	config.WorkerArguments = slices.Concat(arguments, config.WorkerArguments)
	config.CoordinatorArguments = slices.Concat(arguments, config.CoordinatorArguments)
	c.Cluster = Start(t, config)
	return c
}

// RunCommand runs a client command with the token of role, and returns its trimmed standard output.
func (c *SecuredCluster) RunCommand(t testing.TB, role string, arguments ...string) (string, error) {
	t.Helper()
	servers := strings.Join(localcluster.ListURLs(c.ListCoordinators()), ",")
	return RunCommand(t, slices.Concat(arguments, []string{"--server", servers, "--ca-file", c.CAFile, "--token", c.TokenByRole[role]})...)
}

// NewClient returns a client with the token of role. It connects to nodes, or to all coordinators if nodes is empty.
func (c *SecuredCluster) NewClient(t testing.TB, role string, nodes ...localcluster.Node) *client.Client {
	t.Helper()
	if len(nodes) == 0 {
		nodes = c.ListCoordinators()
	}
	return NewClient(t, client.Config{Token: c.TokenByRole[role], CAFile: c.CAFile}, nodes...)
}
