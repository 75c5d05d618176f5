package tcp

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	treeChildrenVariable = "SHARDSTAT_TEST_TREE_CHILDREN"
	treeMethod           = 96
	treeRequestBytes     = 150
	treeReplyBytes       = 200
)

var treeFanOut = flag.Int("tree-fan-out", 4, "children per node in BenchmarkTreeRound; 31 starts 992 processes")

func TestMain(m *testing.M) {
	if children, isTreeNode := os.LookupEnv(treeChildrenVariable); isTreeNode {
		runTreeNode(strings.Fields(children))
		return
	}
	os.Exit(m.Run())
}

func callChildren(ctx context.Context, transport *Transport, addresses []string, request []byte) error {
	var group errgroup.Group
	for _, address := range addresses {
		group.Go(func() error {
			_, err := transport.Call(ctx, rpc.Peer{Address: address}, rpc.Interactive, treeMethod, request)
			return err
		})
	}
	return group.Wait()
}

// runTreeNode prints its address, and relays requests to children until standard input is closed.
func runTreeNode(children []string) {
	mux := new(rpc.Mux)
	transport := New(Config{Cluster: testCluster, Mux: mux})
	transport.config.Link.SetRawSystemCalls(true)
	mux.Handle(treeMethod, func(ctx context.Context, request []byte) ([]byte, error) {
		return make([]byte, treeReplyBytes), callChildren(ctx, transport, children, request)
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	transport.Serve(listener)
	fmt.Println(listener.Addr())
	// A thread blocked in read would keep the runtime's monitor thread awake.
	_ = syscall.SetNonblock(0, true)
	_, _ = io.Copy(io.Discard, os.NewFile(0, "stdin"))
}

func startTreeNode(b *testing.B, children []string) (address string) {
	command := exec.Command(os.Args[0])
	command.Env = append(os.Environ(), "GOMAXPROCS=1", treeChildrenVariable+"="+strings.Join(children, " "))
	input, err := command.StdinPipe()
	require.NoError(b, err)
	output, err := command.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, command.Start())
	b.Cleanup(func() {
		input.Close()
		require.NoError(b, command.Wait())
	})
	address, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(b, err)
	return strings.TrimSpace(address)
}

// BenchmarkTreeRound times an empty round through a two-level tree of single-threaded processes.
func BenchmarkTreeRound(b *testing.B) {
	var aggregators []string
	for range *treeFanOut {
		var leaves []string
		for range *treeFanOut {
			leaves = append(leaves, startTreeNode(b, nil))
		}
		aggregators = append(aggregators, startTreeNode(b, leaves))
	}
	root := []string{startTreeNode(b, aggregators)}
	transport := New(Config{Cluster: testCluster})
	defer transport.Close()
	runRound := func() error { return callChildren(b.Context(), transport, root, make([]byte, treeRequestBytes)) }
	require.NoError(b, runRound())

	b.Run("serial", func(b *testing.B) {
		var latencies []time.Duration
		for b.Loop() {
			start := time.Now()
			require.NoError(b, runRound())
			latencies = append(latencies, time.Since(start))
		}
		slices.Sort(latencies)
		b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
		b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
	})
	b.Run("40-in-flight", func(b *testing.B) {
		var group errgroup.Group
		group.SetLimit(40)
		for range b.N {
			group.Go(runRound)
		}
		require.NoError(b, group.Wait())
		b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "rounds/s")
	})
}
