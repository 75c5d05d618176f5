package main

import (
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestClusterUpEndsItsNodes(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	newLauncher := func(arguments ...string) *exec.Cmd {
		return clustertest.NewCommand(t, append([]string{"cluster", "up", "--free-ports", "--data-dir", directory}, arguments...)...)
	}
	requireRefusal := func(expectedMessage string, arguments ...string) {
		output, err := newLauncher(arguments...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), expectedMessage)
	}
	startLauncher := func(arguments ...string) (launcher *exec.Cmd, nodes []localcluster.Node) {
		launcher = newLauncher(arguments...)
		launcher.Stderr = t.Output()
		require.NoError(t, launcher.Start())
		require.Eventually(t, func() bool {
			description, err := localcluster.ReadDescription(directory)
			nodes = slices.Concat(description.Coordinators, description.Workers)
			return err == nil
		}, time.Minute, 20*time.Millisecond)
		return launcher, nodes
	}
	isListening := func(node localcluster.Node) bool {
		connection, err := net.Dial("tcp", node.RPC)
		return err == nil && connection.Close() == nil
	}

	requireRefusal("two workers", "--workers", "1")
	launcher, nodes := startLauncher("--workers", "3", "--worker-bandwidth", "100Mbit")
	require.Len(t, nodes, 6)
	require.Contains(t, nodes[5].Argv, "100Mbit")
	requireRefusal("another cluster is running")
	require.NoError(t, syscall.Kill(nodes[5].PID, syscall.SIGSTOP))
	require.NoError(t, launcher.Process.Signal(syscall.SIGTERM))
	require.NoError(t, launcher.Wait())
	// A stopped cluster gives up its block of 64 ports. Holding the first keeps other tests' clusters off it until the reopening.
	address := netip.MustParseAddrPort(nodes[0].RPC)
	reservation, err := net.Listen("tcp", netip.AddrPortFrom(address.Addr(), address.Port()&^63).String())
	require.NoError(t, err)
	defer reservation.Close()
	require.NoFileExists(t, filepath.Join(directory, localcluster.DescriptionFile))
	require.False(t, slices.ContainsFunc(nodes, isListening))
	requireRefusal("below the 3 workers", "--workers", "2")
	requireRefusal("differs from the 3 coordinators", "--coordinators", "5")

	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	launcher, reopened := startLauncher()
	require.Equal(t, nodes[5].HTTP, reopened[5].HTTP)
	require.NoError(t, launcher.Process.Kill())
	require.Error(t, launcher.Wait())
	require.Eventually(t, func() bool { return !slices.ContainsFunc(reopened, isListening) }, time.Minute, 20*time.Millisecond)
}

func TestSystemdUnitsUseValidCommandLines(t *testing.T) {
	for _, role := range []string{"coordinator", "worker"} {
		unit, err := os.ReadFile("../../deploy/systemd/shardstat-" + role + ".service")
		require.NoError(t, err)
		argv := strings.Fields(regexp.MustCompile(`ExecStart=(.*)`).FindStringSubmatch(strings.ReplaceAll(string(unit), "\\\n", " "))[1])
		command, arguments, err := newRootCommand().Find(argv[1:])
		require.NoError(t, err)
		require.Equal(t, role, command.Name())
		require.NoError(t, command.ParseFlags(arguments))
		require.NoError(t, command.ValidateArgs(command.Flags().Args()))
		require.NoError(t, command.ValidateRequiredFlags())
	}
}
