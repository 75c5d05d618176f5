package kafka

import (
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/shardstat/shardstat/internal/tools/kafkatest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

var seedCount = flag.Int("seeds", 300, "number of random sequences of elections")

// modelEntry is a message whose value is unique.
type modelEntry struct {
	epoch int32
	value string
}

// modelLeader answers the requests for one partition as Kafka does.
type modelLeader struct {
	mu      sync.Mutex
	epoch   int32
	entries []modelEntry
}

func (m *modelLeader) encodeBatch(offset int) []byte {
	record := kmsg.Record{Value: []byte(m.entries[offset].value)}
	record.Length = int32(len(record.AppendTo(nil)) - 1)
	batch := kmsg.RecordBatch{
		FirstOffset: int64(offset), PartitionLeaderEpoch: m.entries[offset].epoch, Magic: 2, ProducerID: -1, NumRecords: 1, Records: record.AppendTo(nil),
	}
	const lengthOffset, checksumOffset = 8, 17
	encoded := batch.AppendTo(nil)
	binary.BigEndian.PutUint32(encoded[lengthOffset:], uint32(len(encoded)-lengthOffset-4))
	binary.BigEndian.PutUint32(encoded[checksumOffset:], crc32.Checksum(encoded[checksumOffset+4:], crc32.MakeTable(crc32.Castagnoli)))
	return encoded
}

func (m *modelLeader) answerRequest(request kmsg.Request) (kmsg.Response, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch response := request.ResponseKind().(type) {
	case *kmsg.FetchResponse:
		offset, partition := int(request.(*kmsg.FetchRequest).Topics[0].Partitions[0].FetchOffset), kmsg.NewFetchResponseTopicPartition()
		partition.HighWatermark = int64(len(m.entries))
		if offset < 0 || offset > len(m.entries) {
			partition.ErrorCode = kerr.OffsetOutOfRange.Code
		} else if offset < len(m.entries) {
			partition.RecordBatches = m.encodeBatch(offset)
		}
		response.Topics = []kmsg.FetchResponseTopic{{Partitions: []kmsg.FetchResponseTopicPartition{partition}}}
		return response, true
	case *kmsg.ListOffsetsResponse:
		var partition kmsg.ListOffsetsResponseTopicPartition
		if request.(*kmsg.ListOffsetsRequest).Topics[0].Partitions[0].Timestamp == latestTimestamp {
			partition.Offset = int64(len(m.entries))
		}
		response.Topics = []kmsg.ListOffsetsResponseTopic{{Partitions: []kmsg.ListOffsetsResponseTopicPartition{partition}}}
		return response, true
	case *kmsg.OffsetForLeaderEpochResponse:
		requested := request.(*kmsg.OffsetForLeaderEpochRequest).Topics[0].Partitions[0].LeaderEpoch
		partition := kmsg.OffsetForLeaderEpochResponseTopicPartition{LeaderEpoch: requested}
		for offset, entry := range m.entries {
			if entry.epoch <= requested {
				partition.LeaderEpoch, partition.EndOffset = entry.epoch, int64(offset+1)
			}
		}
		response.Topics = []kmsg.OffsetForLeaderEpochResponseTopic{{Partitions: []kmsg.OffsetForLeaderEpochResponseTopicPartition{partition}}}
		return response, true
	}
	return nil, false
}

// modelConsumer is a session without a cluster.
type modelConsumer struct {
	*testing.T
	log      *partitionLog
	position position
	isStored map[string]bool
}

// consumeMessages stores up to messageCount messages, and returns the number of gaps.
func (c *modelConsumer) consumeMessages(messageCount int) (gapCount int) {
	for gap := "none"; gap != ""; {
		var stored position
		require.NoError(c, json.Unmarshal([]byte(c.position.encode()), &stored))
		var err error
		c.position, gap, err = c.log.reconcilePosition(c.Context(), stored)
		require.NoError(c, err)
		gapCount += min(1, len(gap))
		require.Less(c, gapCount, 3)
	}
	for index := 0; ; index++ {
		batches, err := c.log.fetchBatches(c.Context(), c.position.NextOffset, 1, 0)
		require.NoError(c, err)
		c.position.observeHighWatermark(batches.HighWatermark)
		messages, _, err := c.log.decodeMessages(batches, c.position.NextOffset)
		require.NoError(c, err)
		if index == messageCount || len(messages) == 0 {
			return gapCount
		}
		require.False(c, c.isStored[string(messages[0].Value)], "message %s is stored twice", messages[0].Value)
		c.isStored[string(messages[0].Value)] = true
		c.position.advanceTo(messages[0].Offset+1, messages)
		if c.position.First == nil {
			c.position.First = newMessageID(messages[0])
		}
	}
}

// runElections elects random replicas, of which each has a prefix of some earlier leader's log.
// With isUpgraded, the position is at times one of release 0.4.0, until the first gap.
func runElections(t *testing.T, random *rand.Rand, leader *modelLeader, log *partitionLog, electionCount int, isUpgraded bool) {
	consumer := &modelConsumer{T: t, log: log, isStored: map[string]bool{}}
	var replicas [3][]modelEntry
	var observed []modelEntry
	hasHadGap := false
	for epoch := range int32(electionCount) {
		elected := random.IntN(len(replicas))
		for range random.IntN(4) {
			replicas[elected] = append(slices.Clip(replicas[elected]), modelEntry{epoch, fmt.Sprint(epoch, "/", len(replicas[elected]))})
		}
		entries := replicas[elected]
		leader.mu.Lock()
		leader.epoch, leader.entries, log.leaderEpoch = epoch, entries, epoch
		leader.mu.Unlock()
		for index := range replicas {
			if index != elected && random.IntN(3) > 0 {
				replicas[index] = entries[:max(min(1, len(entries)), len(entries)-random.IntN(2)*random.IntN(5))]
			}
		}
		if random.IntN(4) == 0 {
			continue // No consumer runs during this epoch.
		}
		gapCount := consumer.consumeMessages(random.IntN(8))
		if hasLostMessage := len(entries) < len(observed) || !slices.Equal(entries[:len(observed)], observed); hasLostMessage {
			require.Positive(t, gapCount, "epoch %d has lost a message", epoch)
		} else if gapCount > 0 {
			require.Greater(t, consumer.position.NextOffset, int64(len(observed)), "epoch %d has neither lost a message nor brought one back", epoch)
		}
		observed, hasHadGap = entries, hasHadGap || gapCount > 0
		if stored := consumer.position; isUpgraded && !hasHadGap && random.IntN(2) == 0 {
			consumer.position, observed = position{NextOffset: stored.NextOffset, LeaderEpoch: stored.LeaderEpoch, First: stored.First, Last: stored.Last}, entries[:stored.NextOffset]
		}
		for _, entry := range entries[:consumer.position.NextOffset] {
			require.True(t, consumer.isStored[entry.value] || electionCount > maxSpanCount || isUpgraded, "message %s is skipped", entry.value)
		}
	}
}

func TestRandomElectionsRepeatNothingAndListEachLoss(t *testing.T) {
	t.Parallel()
	broker, leader := kafkatest.Start(t, 1, []kfake.Opt{kfake.NumBrokers(1)}), &modelLeader{}
	broker.Control(func(request kmsg.Request) (kmsg.Response, error, bool) {
		broker.KeepControl()
		response, isAnswered := leader.answerRequest(request)
		return response, nil, isAnswered
	})
	consumer, err := New(Config{Connection: Connection{Brokers: broker.ListenAddrs()}, Topic: kafkatest.Topic})
	require.NoError(t, err)
	log, err := consumer.openLog(&topicSurvey{leaders: map[int32]partitionLeader{0: {address: broker.ListenAddrs()[0]}}}, 0)
	require.NoError(t, err)
	defer log.connection.Close()
	for seed := range uint64(shorttest.ReduceCount(*seedCount)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runElections(t, rand.New(rand.NewPCG(seed, 0)), leader, log, []int{maxSpanCount, 5 * maxSpanCount}[seed%2], false)
		})
		t.Run(fmt.Sprint(seed, " upgraded"), func(t *testing.T) {
			runElections(t, rand.New(rand.NewPCG(seed, 1)), leader, log, maxSpanCount, true)
		})
	}
}
