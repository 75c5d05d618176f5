package test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/server/pki"
	"github.com/shardstat/shardstat/internal/tools/kafkatest"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// kafkaCluster has the table "requests", and runs commands against it.
type kafkaCluster struct {
	testing.TB
	*localcluster.Cluster
	client *client.Client
}

func startKafkaCluster(t testing.TB, config localcluster.Config, createTable string) *kafkaCluster {
	cluster := clustertest.Start(t, config)
	c := &kafkaCluster{TB: t, Cluster: cluster, client: clustertest.NewClient(t, client.Config{}, cluster.ListCoordinators()...)}
	clustertest.RunQuery(t, c.client, createTable)
	return c
}

func startSmallKafkaCluster(t *testing.T) *kafkaCluster {
	t.Parallel()
	return startKafkaCluster(t, localcluster.Config{CoordinatorCount: 1, WorkerCount: 2}, "CREATE TABLE requests (ts timestamptz, id bigint)")
}

func (c *kafkaCluster) addServers(arguments ...string) []string {
	return append(slices.Clone(arguments), "--server", strings.Join(localcluster.ListURLs(c.ListCoordinators()), ","))
}

func (c *kafkaCluster) runCommand(arguments ...string) string {
	output, err := clustertest.RunCommand(c, c.addServers(arguments...)...)
	require.NoError(c, err)
	return regexp.MustCompile(` +`).ReplaceAllString(output, " ")
}

func (c *kafkaCluster) listIngestArguments(brokers string, flags ...string) []string {
	return c.addServers(append([]string{"ingest", "--table", "requests", "--kafka", brokers, "--topic", kafkatest.Topic}, flags...)...)
}

func (c *kafkaCluster) startProcess(command *exec.Cmd) *exec.Cmd {
	if command.Stderr == nil {
		command.Stderr = c.Output()
	}
	require.NoError(c, command.Start())
	c.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	return command
}

func (c *kafkaCluster) startConsumer(brokers string, flags ...string) *exec.Cmd {
	return c.startProcess(clustertest.NewCommand(c, c.listIngestArguments(brokers, flags...)...))
}

// waitForIDs waits until the table has each ID from 1 to lastID once.
func (c *kafkaCluster) waitForIDs(lastID int) {
	c.Helper()
	require.EventuallyWithT(c, func(t *assert.CollectT) {
		response, err := c.client.Query(c.Context(), client.QueryRequest{SQL: "SELECT count(*), count(DISTINCT id), max(id) FROM requests"})
		require.NoError(t, err)
		require.Equal(t, []string{fmt.Sprint(lastID, lastID, lastID)}, clustertest.FormatRows(response, " "))
	}, clustertest.ConvergenceTimeout, 5*clustertest.PollInterval)
}

func formatKafkaMessages(firstID, lastID int) (messages []string) {
	for id := firstID; id <= lastID; id++ {
		messages = append(messages, fmt.Sprintf(`{"ts":%q,"id":%d}`, time.Now().Format(time.RFC3339), id))
	}
	return messages
}

// startMockCluster returns the addresses of librdkafka's mock brokers, which run within a kcat that waits for input.
func (c *kafkaCluster) startMockCluster() string {
	if _, err := exec.LookPath("kcat"); err != nil {
		require.Empty(c, os.Getenv("CI"), "kcat is not installed")
		c.Skip("kcat is not installed")
	}
	ignoredAddress := fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(c, 1)[0])
	command := exec.CommandContext(c.Context(), "kcat", "-P", "-b", ignoredAddress, "-t", kafkatest.Topic, "-X", "test.mock.num.brokers=3")
	_, err := command.StdinPipe()
	require.NoError(c, err)
	diagnostics, err := command.StderrPipe()
	require.NoError(c, err)
	c.startProcess(command)
	for lines := bufio.NewScanner(diagnostics); lines.Scan(); {
		if _, brokers, found := strings.Cut(lines.Text(), "replaced with "); found {
			go func() { _, _ = io.Copy(io.Discard, diagnostics) }()
			return brokers
		}
	}
	require.FailNow(c, "kcat has not printed the addresses of its mock cluster")
	return ""
}

func TestKafkaMessagesOfKcatAreStoredOnceThroughKills(t *testing.T) {
	c := startSmallKafkaCluster(t)
	brokers := c.startMockCluster()
	proxies := strings.Join(kafkatest.StartSyncProxy(t, strings.Split(brokers, ",")), ",")
	c.checkKillsOfConsumers(brokers, func(string) *exec.Cmd { return c.startConsumer(proxies) })
}

// Each consumer has its own group, so two of them compete for every partition. A group of one member needs no proxy for its SyncGroup.
func TestKafkaMessagesOfKcatAreStoredOnceThroughKillsInCompetingGroups(t *testing.T) {
	c := startSmallKafkaCluster(t)
	brokers := c.startMockCluster()
	c.checkKillsOfConsumers(brokers, func(name string) *exec.Cmd { return c.startConsumer(brokers, "--group", name) })
}

// checkKillsOfConsumers keeps two consumers running while kcat produces. Each call of startConsumer has another name.
func (c *kafkaCluster) checkKillsOfConsumers(brokers string, startConsumer func(name string) *exec.Cmd) {
	lastID := 0
	produce := func(codec string) {
		command := exec.CommandContext(c.Context(), "kcat", "-P", "-b", brokers, "-t", kafkatest.Topic, "-z", codec, "-X", "sticky.partitioning.linger.ms=0")
		command.Stdin = strings.NewReader(strings.Join(formatKafkaMessages(lastID+1, lastID+2000), "\n") + "\n")
		output, err := command.CombinedOutput()
		require.NoError(c, err, "%s", output)
		lastID += 2000
	}
	produce("none")
	consumers := []*exec.Cmd{startConsumer("first"), startConsumer("second")}
	c.waitForIDs(lastID)
	for round, codec := range []string{"gzip", "snappy", "lz4", "zstd"} {
		produce(codec)
		require.NoError(c, consumers[round%2].Process.Kill())
		consumers[round%2] = startConsumer(codec)
		if produce(codec); round%2 == 1 {
			c.waitForIDs(lastID)
		}
	}
	assert.NotContains(c, c.runCommand("loads", "--table", "requests"), " gap ")
}

func TestKafkaMessagesAreStoredOnceThroughKillsInASharedGroup(t *testing.T) {
	const partitionCount, messageCount = 4, 500
	c, broker := startSmallKafkaCluster(t), kafkatest.Start(t, partitionCount, nil)
	brokers, lastID := strings.Join(broker.ListenAddrs(), ","), 0
	produceMessages := func() {
		for partition := range int32(partitionCount) {
			broker.Produce(partition, formatKafkaMessages(lastID+1, lastID+messageCount)...)
			lastID += messageCount
		}
	}
	produceMessages()
	consumers := []*exec.Cmd{c.startConsumer(brokers), c.startConsumer(brokers)}
	c.waitForIDs(lastID)
	for round := range 4 {
		produceMessages()
		require.NoError(t, consumers[round%2].Process.Kill())
		consumers[round%2] = c.startConsumer(brokers)
		if produceMessages(); round%2 == 1 {
			c.waitForIDs(lastID)
		}
	}
	assert.NotContains(t, c.runCommand("loads", "--table", "requests"), " gap ")
}

func TestKafkaOverTLSWithSASL(t *testing.T) {
	c, directory := startSmallKafkaCluster(t), t.TempDir()
	require.NoError(t, pki.Create(directory, []string{"127.0.0.1"}, time.Hour))
	identity, err := pki.Load(directory)
	require.NoError(t, err)
	peerConfig := identity.NewPeerConfig()
	require.Equal(t, tls.RequireAndVerifyClientCert, peerConfig.ClientAuth)
	broker := kafkatest.Start(t, 1, []kfake.Opt{
		kfake.TLS(peerConfig), kfake.EnableSASL(),
		kfake.Superuser("PLAIN", "ingest", "secret"), kfake.Superuser("SCRAM-SHA-256", "ingest", "secret"), kfake.Superuser("SCRAM-SHA-512", "ingest", "secret"),
	}, kgo.DialTLSConfig(peerConfig), kgo.SASL(plain.Auth{User: "ingest", Pass: "secret"}.AsMechanism()))
	brokers, passwordFile := strings.Join(broker.ListenAddrs(), ","), filepath.Join(directory, "password")
	require.NoError(t, os.WriteFile(passwordFile, []byte("secret\n"), 0o600))
	caFile := filepath.Join(directory, pki.AuthorityFile)
	flags := []string{
		"--kafka-cert-file", filepath.Join(directory, pki.NodeFile), "--kafka-key-file", filepath.Join(directory, pki.NodeKeyFile),
		"--kafka-user", "ingest", "--kafka-password-file", passwordFile,
	}
	for index, mechanism := range []string{"plain", "scram-sha-256", "SCRAM-SHA-512"} {
		broker.Produce(0, formatKafkaMessages(index+1, index+1)...)
		consumer := c.startConsumer(brokers, append(flags, "--kafka-ca-file", caFile, "--kafka-sasl", mechanism)...)
		c.waitForIDs(index + 1)
		require.NoError(t, consumer.Process.Signal(syscall.SIGTERM))
		require.NoError(t, consumer.Wait())
	}
	_, err = clustertest.RunCommand(t, c.listIngestArguments(brokers, append(flags, "--kafka-sasl", "plain")...)...)
	assert.ErrorContains(t, err, "certificate signed by unknown authority")
	require.NoError(t, os.WriteFile(passwordFile, []byte("wrong"), 0o600))
	_, err = clustertest.RunCommand(t, c.listIngestArguments(brokers, append(flags, "--kafka-ca-file", caFile, "--kafka-sasl", "plain")...)...)
	assert.ErrorContains(t, err, `describe Kafka topic "edge-logs"`)
}

func TestBillingCheckAndMetricsShowLagGapsAndRejects(t *testing.T) {
	c, broker := startSmallKafkaCluster(t), kafkatest.Start(t, 2, nil)
	brokers := strings.Join(broker.ListenAddrs(), ",")
	broker.Produce(0, slices.Concat([]string{"deleted"}, formatKafkaMessages(1, 3), []string{"bad", "bad"})...)
	require.NoError(t, broker.DeleteRecords(kafkatest.Topic, 0, 1))
	consumer := c.startConsumer(brokers, "--on-error", "quarantine")
	c.waitForIDs(3)
	require.NoError(t, consumer.Process.Signal(syscall.SIGTERM))
	require.NoError(t, consumer.Wait())
	broker.Produce(1, slices.Concat(formatKafkaMessages(4, 4), []string{"bad"}, formatKafkaMessages(5, 6))...)
	c.startConsumer(brokers)
	clustertest.WaitForStatus(t, c.client, func(status *client.Status) bool { return status.Sources[0].Topic.StoppedCount == 1 })

	for _, output := range []string{c.runCommand("status"), c.runCommand("loads", "--table", "requests")} {
		assert.Regexp(t, `requests\W+kafka:edge-logs\W+2\W+3\W+(never|\d+s ago)\W+1\W+2\n`, output)
		assert.Contains(t, output, "the broker deleted offsets 0 to 0 before they were stored")
		assert.Contains(t, output, "stopped at offset 1: line 1: ")
		assert.Regexp(t, `quarantined records: 2\nsources: 1, \d stale; incomplete loads: 2`, output)
	}
	t.Log(c.runCommand("loads", "--table", "requests"))
	metrics, err := c.client.GetMetrics(t.Context())
	require.NoError(t, err)
	for name, expected := range map[string]int{"lag_messages": 3, "gaps": 1, "rejects": 2, "stopped_partitions": 1, "incomplete_loads": 1} {
		assert.Contains(t, string(metrics), fmt.Sprintf("shardstat_source_%s{source=\"kafka:edge-logs\",table=\"requests\"} %d\n", name, expected))
	}
	workerMetrics, err := clustertest.NewClient(t, client.Config{}, c.ListWorkers()[0]).GetMetrics(t.Context())
	require.NoError(t, err)
	rules, err := os.ReadFile("../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(`shardstat_\w+`).FindAllString(string(rules), -1) {
		if !strings.Contains(name, "certificate") { // Only a node with TLS has this metric.
			assert.Contains(t, string(metrics)+string(workerMetrics), "# TYPE "+name+" ", "an alert rule names an unknown metric")
		}
	}
}

func TestPartitionWithoutAConsumerMakesItsSourceStale(t *testing.T) {
	c, broker := startSmallKafkaCluster(t), kafkatest.Start(t, 2, nil)
	// A member of the group that stores nothing takes one of the partitions.
	broker.NewProducer(kgo.ConsumerGroup("shared"), kgo.ConsumeTopics(kafkatest.Topic), kgo.HeartbeatInterval(100*time.Millisecond))
	_, err := broker.WaitGroupStable(t.Context(), "shared", 1)
	require.NoError(t, err)
	c.startConsumer(strings.Join(broker.ListenAddrs(), ","), "--group", "shared")
	clustertest.WaitForStatus(t, c.client, func(status *client.Status) bool {
		return len(status.Sources) == 1 && status.Sources[0].Topic.PartitionCount == 2 && len(status.IncompleteLoads) == 1
	})
	assert.Contains(t, c.runCommand("status"), "sources: 1, 1 stale; incomplete loads: 1")

	status, err := c.client.GetStatus(t.Context())
	require.NoError(t, err)
	assert.Contains(t, c.runCommand("loads", "--table", "requests", "--accept", status.IncompleteLoads[0].ID), " ended ")
	assert.Contains(t, c.runCommand("status"), "sources: 1, 0 stale; incomplete loads: 0")
}
