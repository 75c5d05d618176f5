package kafka

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/kafkatest"
)

// withoutTopicIDs simulates the last release of Kafka whose topics have no ID.
var withoutTopicIDs = kfake.MaxVersions(kversion.V2_7_0())

func TestDeletedOffsetsAreAGap(t *testing.T) {
	f := newFixture(t, 2)
	f.broker.Produce(0, formatMessages(0, 9)...)
	f.broker.Produce(1, formatMessages(100, 104)...)
	require.NoError(t, f.broker.DeleteRecords(kafkatest.Topic, 0, 3))
	consumer := f.startConsumer()
	f.waitUntilConsumed(3, 9, 100, 104)
	require.NoError(t, consumer.stop())

	f.broker.Produce(0, formatMessages(10, 19)...)
	require.NoError(t, f.broker.DeleteRecords(kafkatest.Topic, 0, 15))
	require.NoError(t, f.broker.DeleteRecords(kafkatest.Topic, 1, 5), "these are stored, so they leave no gap")
	f.broker.Produce(1, formatMessages(105, 105)...)
	f.startConsumer()
	f.waitUntilConsumed(3, 9, 15, 19, 100, 105)
	assert.Equal(t, []string{
		"kafka:edge-logs/0: the broker deleted offsets 0 to 2 before they were stored",
		"kafka:edge-logs/0: the broker deleted offsets 10 to 14 before they were stored",
	}, f.listGaps())

	f.runCommand("loads", "--table", "requests", "--accept", f.listPartitions(t)[0].ID)
	f.broker.Produce(0, formatMessages(20, 20)...)
	f.waitUntilConsumed(3, 9, 15, 20, 100, 105)
	assert.Equal(t, client.LoadComplete, f.listPartitions(t)[0].State)
}

func TestCompactionAndTombstonesLeaveNoGap(t *testing.T) {
	f := newFixture(t, 1)
	f.broker.RecreateTopic(1, map[string]string{"cleanup.policy": "compact"})
	produce := func(key string, value []byte) {
		require.NoError(t, f.broker.Producer.ProduceSync(t.Context(), &kgo.Record{Key: []byte(key), Value: value}).FirstErr())
	}
	messages := formatMessages(0, 5)
	produce("a", []byte(messages[0]))
	produce("b", []byte(messages[1]))
	consumer := f.startConsumer()
	f.waitUntilConsumed(0, 1)
	require.NoError(t, consumer.stop())

	produce("b", []byte(messages[2]))
	produce("b", []byte(messages[3]))
	produce("c", nil)
	produce("d", []byte(messages[4]))
	produce("e", []byte(messages[5]))
	f.broker.Compact()
	f.startConsumer()
	f.waitUntilConsumed(0, 1, 3, 5)
	assert.Empty(t, f.listGaps())
}

func TestRecreatedTopicIsAGap(t *testing.T) {
	for name, test := range map[string]struct {
		options           []kfake.Opt
		newPartitionCount int32
		expectedGaps      []string
	}{
		"with IDs": {nil, 2, []string{
			"kafka:edge-logs/0: the topic was recreated, so its old messages from offset 5 on are missing",
			"kafka:edge-logs/1: the topic was recreated, so its old messages from offset 5 on are missing",
			"kafka:edge-logs/2: the topic was recreated, so its old messages from offset 0 on are missing",
		}},
		"with IDs and more partitions": {nil, 5, []string{
			"kafka:edge-logs/0: the topic was recreated, so its old messages from offset 5 on are missing",
			"kafka:edge-logs/1: the topic was recreated, so its old messages from offset 5 on are missing",
			"kafka:edge-logs/2: the topic was recreated, so its old messages from offset 0 on are missing",
		}},
		"without IDs": {[]kfake.Opt{withoutTopicIDs}, 5, []string{
			"kafka:edge-logs/0: the log was replaced by one without any stored message, so its old messages from offset 5 on are missing",
			"kafka:edge-logs/1: the log was replaced by one without any stored message, so its old messages from offset 5 on are missing",
		}},
	} {
		for _, isRunning := range []bool{false, true} {
			t.Run(name+map[bool]string{true: " while running"}[isRunning], func(t *testing.T) {
				f := newFixture(t, 3, test.options...)
				f.broker.Produce(0, formatMessages(0, 4)...)
				f.broker.Produce(1, formatMessages(5, 9)...)
				consumer := f.startConsumer()
				if f.waitUntilConsumed(0, 9); !isRunning {
					require.NoError(t, consumer.stop())
				}
				f.broker.RecreateTopic(test.newPartitionCount, nil)
				f.broker.Produce(0, formatMessages(10, 11)...) // One new log is shorter than the old one, and one is longer.
				if f.broker.Produce(1, formatMessages(12, 29)...); !isRunning {
					f.startConsumer()
				}
				f.waitUntilConsumed(0, 29)
				f.waitUntil(func(t *assert.CollectT) { assert.Equal(t, test.expectedGaps, f.listGaps()) })
			})
		}
	}
}

// The fetches of Kafka 3.0 name the topic but not its ID, and an empty partition has no message that would show the change.
func TestFetchByNameDoesNotReadARecreatedTopic(t *testing.T) {
	f := newFixture(t, 1, kfake.NumBrokers(1), kfake.MaxVersions(kversion.V3_0_0()))
	consumer := f.startConsumer()
	f.waitUntilConsumed()
	topic, err := consumer.brokers.surveyTopic(t.Context())
	require.NoError(t, err)
	log, err := consumer.openLog(topic, 0)
	require.NoError(t, err)
	defer log.connection.Close()
	f.broker.RecreateTopic(1, nil)
	f.broker.Produce(0, formatMessages(1, 5)...)
	_, err = log.fetchBatches(t.Context(), 0, maxFetchBytes, 0)
	require.ErrorIs(t, err, kerr.UnknownTopicID)
	f.waitUntil(func(t *assert.CollectT) { require.Len(t, f.listGaps(), 1) })
	f.waitUntilConsumed(1, 5)
}

func TestTruncatedLogIsAGapAndRepeatsNothing(t *testing.T) {
	for name, test := range map[string]struct {
		hasNewEpoch    bool
		newIDs         []int
		expectedIDs    []int
		expectedOffset string
	}{
		"a new epoch shows where the logs diverge": {true, []int{20, 29}, []int{0, 9, 20, 29}, "5"},
		"the log is shorter":                       {false, nil, []int{0, 9}, "5"},
		"the last message differs":                 {false, []int{20, 29}, []int{0, 9, 25, 29}, "10"},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			f := newFixture(t, 1, kfake.DataDir(directory), kfake.SyncWrites())
			f.broker.Produce(0, formatMessages(0, 4)...)
			earlierDirectory := kafkatest.CopyDirectory(t, directory)
			f.broker.Produce(0, formatMessages(5, 9)...)
			consumer := f.startConsumer()
			f.waitUntilConsumed(0, 9)
			require.NoError(t, consumer.stop())

			f.broker = kafkatest.Start(t, 1, []kfake.Opt{kfake.DataDir(earlierDirectory)})
			if test.hasNewEpoch {
				f.broker.ShufflePartitionLeaders()
			}
			f.broker.Produce(0, formatMessages(test.newIDs...)...)
			f.startConsumer()
			f.waitUntilConsumed(test.expectedIDs...)
			f.broker.Produce(0, formatMessages(30, 31)...)
			f.waitUntilConsumed(append(test.expectedIDs, 30, 31)...)
			assert.Equal(t, []string{"kafka:edge-logs/0: the log was truncated after offset 9 had been stored; its old messages after that are missing, " +
				"and so are any new ones before offset " + test.expectedOffset}, f.listGaps())
		})
	}
}

// The leader epoch stays the same, so only the entry before the position can show that its offset was reused.
func TestTruncationAfterTheLastStoredMessageIsAGap(t *testing.T) {
	for name, advancePosition := range map[string]func(f *fixture, directory string){
		"the position follows an aborted transaction": func(f *fixture, _ string) {
			producer := f.broker.NewProducer(kgo.TransactionalID("aborted"))
			require.NoError(f, producer.BeginTransaction())
			require.NoError(f, producer.ProduceSync(f.Context(), kafkatest.NewRecords(0, formatMessages(100, 103)...)...).FirstErr())
			require.NoError(f, producer.EndTransaction(f.Context(), kgo.TryAbort))
		},
		"the position follows an earlier truncation": func(f *fixture, directory string) {
			f.broker.Produce(0, "", "", "", "", "")
			shorterDirectory := kafkatest.CopyDirectory(f, directory)
			f.broker.Produce(0, "")
			consumer := f.startConsumer()
			f.waitUntilConsumed(0, 4)
			require.NoError(f, consumer.stop())
			f.broker = kafkatest.Start(f, 1, []kfake.Opt{kfake.DataDir(shorterDirectory)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			f := newFixture(t, 1, kfake.DataDir(directory), kfake.SyncWrites())
			f.broker.Produce(0, formatMessages(0, 4)...)
			earlierDirectory := kafkatest.CopyDirectory(t, directory)
			advancePosition(f, directory)
			consumer := f.startConsumer()
			f.waitUntilConsumed(0, 4)
			require.NoError(t, consumer.stop())

			f.broker = kafkatest.Start(t, 1, []kfake.Opt{kfake.DataDir(earlierDirectory)})
			f.broker.Produce(0, formatMessages(5, 14)...)
			f.startConsumer()
			f.waitUntilConsumed(0, 4, 10, 14)
			assert.Contains(t, f.listGaps(), "kafka:edge-logs/0: the log was truncated after offset 9 had been stored; its old messages after that are missing, "+
				"and so are any new ones before offset 10")
		})
	}
}

func TestTopicThatGetsAnIDKeepsItsPositions(t *testing.T) {
	directory := t.TempDir()
	f := newFixture(t, 1, kfake.DataDir(directory), withoutTopicIDs)
	f.broker.Produce(0, formatMessages(0, 4)...)
	consumer := f.startConsumer()
	f.waitUntilConsumed(0, 4)
	require.NoError(t, consumer.stop())
	f.broker.Close()
	f.broker = kafkatest.Start(t, 1, []kfake.Opt{kfake.DataDir(directory)})
	f.broker.Produce(0, formatMessages(5, 9)...)
	f.startConsumer()
	f.waitUntilConsumed(0, 9)
	assert.Empty(t, f.listGaps())
}

func TestTopicsOfOneNameInTwoKafkaClustersAreIndependent(t *testing.T) {
	f := newFixture(t, 1, withoutTopicIDs)
	other := kafkatest.Start(t, 1, []kfake.Opt{withoutTopicIDs, kfake.ClusterID("other")})
	f.broker.Produce(0, formatMessages(0, 4)...)
	other.Produce(0, formatMessages(5, 7)...)
	f.startConsumer()
	f.startConsumer(func(config *Config) { config.Connection.Brokers = other.ListenAddrs() })
	f.waitUntil(func(t *assert.CollectT) { f.checkIDs(t, 0, 7) })
	assert.Empty(t, f.listGaps())
}

// Retention has removed the offsets of the stored messages from the new topic, so only its ID shows the change.
func TestTopicThatGotAnIDIsRecognizedWhenItIsRecreated(t *testing.T) {
	directory := t.TempDir()
	f := newFixture(t, 1, kfake.DataDir(directory), withoutTopicIDs)
	consumeUntil := func(bounds ...int) {
		consumer := f.startConsumer()
		f.waitUntilConsumed(bounds...)
		require.NoError(t, consumer.stop())
	}
	f.broker.Produce(0, formatMessages(0, 4)...)
	consumeUntil(0, 4)
	f.broker.Close()
	f.broker = kafkatest.Start(t, 1, []kfake.Opt{kfake.DataDir(directory)})
	f.broker.Produce(0, formatMessages(5, 9)...)
	consumeUntil(0, 9)
	f.broker.RecreateTopic(1, nil)
	f.broker.Produce(0, formatMessages(100, 111)...)
	require.NoError(t, f.broker.DeleteRecords(kafkatest.Topic, 0, 10))
	consumeUntil(0, 9, 110, 111)
	assert.Contains(t, f.listGaps(), "kafka:edge-logs/0: the topic was recreated, so its old messages from offset 10 on are missing")
}
