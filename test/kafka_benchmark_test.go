package test

import (
	"bytes"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/kafkatest"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

const benchmarkPartitionCount = 8

// kafkaBenchmark has one consumer on one core, and three workers. An operation is shipperRecordsPerSecond messages of one JSON line each.
type kafkaBenchmark struct {
	*kafkaCluster
	broker *kafkatest.Broker
	// bodies has the lines of each operation.
	bodies [][]byte
}

func newKafkaBenchmark(b *testing.B, codec kgo.CompressionCodec) *kafkaBenchmark {
	config := localcluster.Config{WorkerCount: 3, WorkerThreads: 2}
	require.NoError(b, config.WorkerMemory.Set("1GiB"))
	k := &kafkaBenchmark{kafkaCluster: startKafkaCluster(b, config, readGuideBlock(b, "CREATE TABLE")), broker: kafkatest.Start(b, benchmarkPartitionCount, nil)}
	k.broker.Producer = k.broker.NewProducer(kgo.ProducerBatchCompression(codec), kgo.ProducerLinger(0))
	for index := range b.N {
		k.bodies = append(k.bodies, formatShipperBody(index, shipperLoad{shardCount: 1}))
	}
	return k
}

// produceBody divides the messages of one operation evenly among the partitions.
func (k *kafkaBenchmark) produceBody(index int) error {
	var records []*kgo.Record
	for line := range bytes.Lines(k.bodies[index]) {
		records = append(records, &kgo.Record{Partition: int32(len(records) % benchmarkPartitionCount), Value: line[:len(line)-1]})
	}
	return k.broker.Producer.ProduceSync(k.Context(), records...).FirstErr()
}

func (k *kafkaBenchmark) startSingleCoreConsumer() *exec.Cmd {
	command := clustertest.NewCommand(k, k.listIngestArguments(strings.Join(k.broker.ListenAddrs(), ","))...)
	command.Env, command.Stderr = append(command.Environ(), "GOMAXPROCS=1"), new(bytes.Buffer)
	return k.startProcess(command)
}

// finishRun checks the stored records, and reports the records per second of the consumer's CPU time.
func (k *kafkaBenchmark) finishRun(b *testing.B, consumer *exec.Cmd) {
	b.StopTimer()
	require.NoError(b, consumer.Process.Signal(syscall.SIGTERM))
	require.NoError(b, consumer.Wait())
	recordCount := b.N * shipperRecordsPerSecond
	response := clustertest.RunQuery(b, k.client, "SELECT count(*), count(DISTINCT request_id) FROM requests")
	assert.Equal(b, []string{fmt.Sprint(recordCount, recordCount)}, clustertest.FormatRows(response, " "))
	b.ReportMetric(float64(recordCount)/b.Elapsed().Seconds(), "records/s")
	b.ReportMetric(float64(recordCount)/(consumer.ProcessState.UserTime()+consumer.ProcessState.SystemTime()).Seconds(), "records/cpu-s")
}

// BenchmarkKafkaBacklog measures a consumer that starts behind, from its start until the last commit.
func BenchmarkKafkaBacklog(b *testing.B) {
	for _, test := range []struct {
		name  string
		codec kgo.CompressionCodec
	}{{"none", kgo.NoCompression()}, {"lz4", kgo.Lz4Compression()}, {"zstd", kgo.ZstdCompression()}} {
		b.Run(test.name, func(b *testing.B) {
			k := newKafkaBenchmark(b, test.codec)
			for index := range b.N {
				require.NoError(b, k.produceBody(index))
			}
			b.ResetTimer()
			consumer := k.startSingleCoreConsumer()
			clustertest.WaitForStatus(b, k.client, func(status *client.Status) bool {
				return len(status.Sources) == 1 && status.Sources[0].Topic.PartitionCount == benchmarkPartitionCount && status.Sources[0].Topic.CaughtUpTime != nil
			})
			k.finishRun(b, consumer)
		})
	}
}

// BenchmarkKafkaVisibility produces at a fixed rate. It measures from the time at which an operation was due
// until the end of the first query that counts all of its records, so a stall of the producer counts too.
func BenchmarkKafkaVisibility(b *testing.B) {
	for _, recordsPerSecond := range []int{35_000, 300_000} {
		b.Run(strconv.Itoa(recordsPerSecond), func(b *testing.B) {
			k := newKafkaBenchmark(b, kgo.Lz4Compression())
			consumer := k.startSingleCoreConsumer()
			clustertest.WaitForStatus(b, k.client, func(status *client.Status) bool { return len(status.Sources) == 1 })
			b.ResetTimer()
			startTime, interval := time.Now(), time.Second*shipperRecordsPerSecond/time.Duration(recordsPerSecond)
			getDueTime := func(index int) time.Time { return startTime.Add(time.Duration(index) * interval) }
			var producer errgroup.Group
			producer.Go(func() (err error) {
				for index := 0; index < b.N && err == nil; index++ {
					time.Sleep(time.Until(getDueTime(index)))
					err = k.produceBody(index)
				}
				return err
			})
			var delays []time.Duration
			for deadline := getDueTime(b.N).Add(clustertest.ConvergenceTimeout); len(delays) < b.N; time.Sleep(clustertest.PollInterval) {
				require.True(b, time.Now().Before(deadline), "only %d of %d operations are visible", len(delays), b.N)
				// The records of operation N have the time of second N.
				sql := fmt.Sprintf("SELECT count(*) FROM requests WHERE ts >= timestamptz '2027-01-02 00:00:00Z' + interval '%d seconds' GROUP BY ts ORDER BY ts", len(delays))
				for _, recordCount := range clustertest.FormatRows(clustertest.RunQuery(b, k.client, sql), "") {
					if recordCount != strconv.Itoa(shipperRecordsPerSecond) {
						break
					}
					delays = append(delays, time.Since(getDueTime(len(delays))))
				}
			}
			require.NoError(b, producer.Wait())
			k.finishRun(b, consumer)
			slices.Sort(delays)
			b.ReportMetric(delays[len(delays)/2].Seconds(), "p50-s")
			b.ReportMetric(delays[len(delays)*99/100].Seconds(), "p99-s")
		})
	}
}
