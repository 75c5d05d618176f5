// Package kafkatest runs franz-go's simulated Kafka cluster, kfake, for tests.
package kafkatest

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/shardstat/shardstat/internal/tools/kafkatest/halfopen"
)

// Topic is the topic of a Broker.
const Topic = "edge-logs"

// Broker is a simulated cluster on loopback, with one topic.
type Broker struct {
	*kfake.Cluster
	// Producer writes to Topic, in the partition that each record names.
	Producer      *kgo.Client
	t             testing.TB
	clientOptions []kgo.Opt
}

// Start starts a cluster that ends with the test. clientOptions let its own clients connect.
func Start(t testing.TB, partitionCount int32, options []kfake.Opt, clientOptions ...kgo.Opt) *Broker {
	t.Helper()
	cluster, err := kfake.NewCluster(append([]kfake.Opt{kfake.NumBrokers(3), kfake.ListenFn(halfopen.Listen)}, options...)...)
	require.NoError(t, err)
	t.Cleanup(cluster.Close)
	if cluster.TopicInfo(Topic) == nil {
		require.NoError(t, cluster.CreateTopic(Topic, partitionCount, nil))
	}
	broker := &Broker{Cluster: cluster, t: t, clientOptions: clientOptions}
	broker.Producer = broker.NewProducer()
	return broker
}

// NewProducer returns a client like Producer, which is closed when the test ends.
func (b *Broker) NewProducer(options ...kgo.Opt) *kgo.Client {
	b.t.Helper()
	producer, err := kgo.NewClient(slices.Concat(b.clientOptions, options, []kgo.Opt{
		kgo.SeedBrokers(b.ListenAddrs()...), kgo.DefaultProduceTopic(Topic), kgo.RecordPartitioner(kgo.ManualPartitioner()),
		kgo.MetadataMinAge(50 * time.Millisecond), kgo.ProducerBatchMaxBytes(32 << 20),
	})...)
	require.NoError(b.t, err)
	b.t.Cleanup(producer.Close)
	return producer
}

// Produce appends one message for each of values to partition.
func (b *Broker) Produce(partition int32, values ...string) {
	b.t.Helper()
	require.NoError(b.t, b.Producer.ProduceSync(b.t.Context(), NewRecords(partition, values...)...).FirstErr())
}

// NewRecords returns one message for each of values.
func NewRecords(partition int32, values ...string) (records []*kgo.Record) {
	for _, value := range values {
		records = append(records, &kgo.Record{Partition: partition, Value: []byte(value)})
	}
	return records
}

// RecreateTopic replaces Topic by an empty one.
func (b *Broker) RecreateTopic(partitionCount int32, configs map[string]string) {
	b.t.Helper()
	require.NoError(b.t, b.DeleteTopic(Topic))
	require.NoError(b.t, b.CreateTopic(Topic, partitionCount, configs))
	b.Producer = b.NewProducer()
}

// SetPartitionCount adds partitions to Topic.
func (b *Broker) SetPartitionCount(partitionCount int32) {
	b.t.Helper()
	request := kmsg.NewPtrCreatePartitionsRequest()
	request.Topics = []kmsg.CreatePartitionsRequestTopic{{Topic: Topic, Count: partitionCount}}
	response, err := request.RequestWith(b.t.Context(), b.Producer)
	require.NoError(b.t, err)
	require.NoError(b.t, kerr.ErrorForCode(response.Topics[0].ErrorCode))
	b.Producer = b.NewProducer()
}

// CopyDirectory returns a copy of the data directory of a cluster that is closed.
func CopyDirectory(t testing.TB, directory string) string {
	t.Helper()
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(directory)))
	return copied
}
