package kafka

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/shardstat/shardstat/internal/tools/kafkatest"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

const testProducerID = 7

// encodeBatch returns a record batch at offset with one record for each of values.
func encodeBatch(offset int64, epoch int32, attributes int16, values ...string) []byte {
	const lengthEnd, crcStart, crcEnd = 12, 17, 21
	batch := kmsg.RecordBatch{
		FirstOffset: offset, PartitionLeaderEpoch: epoch, Magic: 2, Attributes: attributes, ProducerID: testProducerID,
		LastOffsetDelta: int32(max(0, len(values)-1)), NumRecords: int32(len(values)),
	}
	for index, value := range values {
		record := kmsg.Record{OffsetDelta: int32(index), Value: []byte(value)}
		record.Length = int32(len(record.AppendTo(nil)) - 1)
		batch.Records = record.AppendTo(batch.Records)
	}
	batch.Length = int32(len(batch.AppendTo(nil)) - lengthEnd)
	encoded := batch.AppendTo(nil)
	binary.BigEndian.PutUint32(encoded[crcStart:], crc32.Checksum(encoded[crcEnd:], crc32.MakeTable(crc32.Castagnoli)))
	return encoded
}

func TestEmptiedAbortMarkerEndsItsTransaction(t *testing.T) {
	const transactional = 0x10
	batches := [][]byte{encodeBatch(0, 0, transactional, "aborted"), encodeBatch(1, 0, transactional|controlAttribute), encodeBatch(2, 0, transactional, "committed")}
	var values []string
	for offset := int64(0); offset < int64(len(batches)); {
		fetched := &kmsg.FetchResponseTopicPartition{RecordBatches: slices.Concat(batches[offset:]...)}
		if offset <= 1 {
			fetched.AbortedTransactions = []kmsg.FetchResponseTopicPartitionAbortedTransaction{{ProducerID: testProducerID}}
		}
		messages, end, err := new(partitionLog).decodeMessages(fetched, offset)
		require.NoError(t, err)
		nextOffset := end.nextOffset
		for _, message := range messages {
			values, nextOffset = append(values, string(message.Value)), max(nextOffset, message.Offset+1)
		}
		require.Greater(t, nextOffset, offset)
		offset = nextOffset
	}
	require.Equal(t, []string{"committed"}, values)
}

// serveLog makes broker answer as a replica that has only batches, by their offsets, and has derived its epochs from them.
func serveLog(broker *kafkatest.Broker, highWatermark int64, batches ...[]byte) {
	decodeBatch := func(encoded []byte) (batch kmsg.RecordBatch) {
		_ = batch.ReadFrom(encoded) // encodeBatch has written it.
		return batch
	}
	broker.ControlKey(kmsg.Fetch.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		broker.KeepControl()
		topic, partition := request.(*kmsg.FetchRequest).Topics[0], kmsg.NewFetchResponseTopicPartition()
		partition.HighWatermark, partition.LastStableOffset = highWatermark, highWatermark
		for _, encoded := range batches {
			if batch := decodeBatch(encoded); batch.FirstOffset+int64(batch.LastOffsetDelta) >= topic.Partitions[0].FetchOffset {
				partition.RecordBatches = append(partition.RecordBatches, encoded...)
			}
		}
		response := request.ResponseKind().(*kmsg.FetchResponse)
		response.Topics = []kmsg.FetchResponseTopic{{Topic: topic.Topic, TopicID: topic.TopicID, Partitions: []kmsg.FetchResponseTopicPartition{partition}}}
		return response, nil, true
	})
	broker.ControlKey(kmsg.OffsetForLeaderEpoch.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		broker.KeepControl()
		found := kmsg.OffsetForLeaderEpochResponseTopicPartition{EndOffset: highWatermark}
		for _, encoded := range batches {
			batch := decodeBatch(encoded)
			if batch.PartitionLeaderEpoch > request.(*kmsg.OffsetForLeaderEpochRequest).Topics[0].Partitions[0].LeaderEpoch {
				found.EndOffset = batch.FirstOffset
				break
			}
			found.LeaderEpoch = batch.PartitionLeaderEpoch
		}
		response := request.ResponseKind().(*kmsg.OffsetForLeaderEpochResponse)
		response.Topics = []kmsg.OffsetForLeaderEpochResponseTopic{{Topic: kafkatest.Topic, Partitions: []kmsg.OffsetForLeaderEpochResponseTopicPartition{found}}}
		return response, nil, true
	})
}

func TestEpochThatCompactionHasEmptiedIsNoGap(t *testing.T) {
	first, second, third := encodeBatch(0, 0, 0, "a", "b"), encodeBatch(2, 1, 0, "c", "d"), encodeBatch(4, 2, 0, "e", "f")
	stored := position{LeaderEpoch: 1, EpochStart: &epochStart{Offset: 2}}
	entries, err := new(partitionLog).decodeEntries(&kmsg.FetchResponseTopicPartition{RecordBatches: slices.Concat(first, second)}, 0)
	require.NoError(t, err)
	stored.advanceTo(4, entries)
	for name, test := range map[string]struct {
		batches            [][]byte
		knownEnd           int64
		expectedNextOffset int64
		expectsGap         bool
	}{
		"the last epoch is empty":        {[][]byte{first, third}, 0, 4, false},
		"all stored epochs are empty":    {[][]byte{third}, 0, 4, false},
		"another branch has an entry":    {[][]byte{first, encodeBatch(3, 0, 0, "x"), third}, 0, 2, true},
		"reported messages are replaced": {[][]byte{first, third}, 5, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			broker := kafkatest.Start(t, 1, []kfake.Opt{kfake.NumBrokers(1)})
			broker.Produce(0, formatMessages(0, 5)...)
			for range 3 {
				broker.ShufflePartitionLeaders()
			}
			serveLog(broker, 6, test.batches...)
			consumer, err := New(Config{Connection: Connection{Brokers: broker.ListenAddrs()}, Topic: kafkatest.Topic})
			require.NoError(t, err)
			log, err := consumer.openLog(&topicSurvey{leaders: map[int32]partitionLeader{0: {address: broker.ListenAddrs()[0], epoch: 3}}}, 0)
			require.NoError(t, err)
			defer log.connection.Close()
			stored.HighWatermark = test.knownEnd
			next, gap, err := log.reconcilePosition(t.Context(), stored)
			require.NoError(t, err)
			require.Equal(t, test.expectsGap, gap != "", gap)
			require.Equal(t, test.expectedNextOffset, next.NextOffset)
		})
	}
}

func TestPartitionWithACompactedTailCatchesUp(t *testing.T) {
	f := newFixture(t, 1, kfake.NumBrokers(1))
	f.broker.Produce(0, formatMessages(0, 4)...)
	serveLog(f.broker, 5, encodeBatch(0, 0, 0, formatMessages(0, 1)...))
	consumer := f.startConsumer()
	f.waitUntil(func(t *assert.CollectT) { f.checkIDs(t, 0, 1) })
	require.NoError(t, consumer.stop())

	// The first fetch of a session always commits.
	consumer.brokers = consumer.newSurveyor()
	defer consumer.brokers.closeClients()
	loads, err := consumer.listTopicLoads(t.Context())
	require.NoError(t, err)
	current := &session{Consumer: consumer.Consumer, table: loads.table}
	current.checkpoint, err = loads.findCheckpoint(0)
	require.NoError(t, err)
	current.log, err = consumer.openLog(loads.topic, 0)
	require.NoError(t, err)
	defer current.log.connection.Close()
	require.NoError(t, current.consumeFetch(t.Context()))
	if progress := f.listPartitions(t)[0].Partition; progress.NextOffset < progress.EndOffset {
		err = fmt.Errorf("the partition stays at offset %d of %d", progress.NextOffset, progress.EndOffset)
	}
	knownbug.ExpectFailure(t, "stays at offset 2 of 5", err)
}
