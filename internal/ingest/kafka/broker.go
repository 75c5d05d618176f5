package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// The client's own consumer reacts to deleted offsets, truncation and recreated topics by moving its position. Here every
// move must be a commit in the catalog, so this file sends the requests itself, and the client decodes the responses.

// The special timestamps of a ListOffsets request.
const (
	latestTimestamp   = -1
	earliestTimestamp = -2
)

// readCommitted is the isolation level that withholds open transactions, and names the aborted ones.
const readCommitted = 1

// firstFetchVersionWithID came with Kafka 3.1, although topics have had IDs since 2.8.
const firstFetchVersionWithID = 13

// topicMetadata is what one broker knows about the topic.
type topicMetadata struct {
	clusterID string
	// id is zero before Kafka 2.8.
	id         [16]byte
	partitions []kmsg.MetadataResponseTopicPartition
	brokers    []kmsg.MetadataResponseBroker
}

func describeTopic(ctx context.Context, broker kmsg.Requestor, name string) (*topicMetadata, error) {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &name}}
	response, err := request.RequestWith(ctx, broker)
	if err == nil && len(response.Topics) != 1 {
		err = fmt.Errorf("the response has %d topics, expected 1", len(response.Topics))
	}
	if err == nil {
		err = kerr.ErrorForCode(response.Topics[0].ErrorCode)
	}
	if err != nil {
		return nil, fmt.Errorf("describe Kafka topic %q: %w", name, err)
	}
	topic := response.Topics[0]
	return &topicMetadata{clusterID: *cmp.Or(response.ClusterID, new("")), id: topic.TopicID, partitions: topic.Partitions, brokers: response.Brokers}, nil
}

// partitionLog reads one partition from one leader. Its requests name the topic's ID
// and the leader's epoch, so the broker refuses them once either has changed.
type partitionLog struct {
	connection *kgo.Client
	topic      string
	topicID    [16]byte
	partition  int32
	// leaderEpoch is -1 before Kafka 2.1.
	leaderEpoch int32
}

// openLog returns a log whose connection the caller must close.
func (c *Consumer) openLog(topic *topicMetadata, partition int32) (*partitionLog, error) {
	index := slices.IndexFunc(topic.partitions, func(listed kmsg.MetadataResponseTopicPartition) bool { return listed.Partition == partition })
	if index < 0 {
		return nil, kerr.UnknownTopicOrPartition
	}
	listed := topic.partitions[index]
	index = slices.IndexFunc(topic.brokers, func(broker kmsg.MetadataResponseBroker) bool { return broker.NodeID == listed.Leader })
	if index < 0 {
		return nil, kerr.LeaderNotAvailable
	}
	leader := topic.brokers[index]
	connection, err := c.newKafkaClient([]string{net.JoinHostPort(leader.Host, strconv.Itoa(int(leader.Port)))})
	return &partitionLog{connection: connection, topic: c.Topic, topicID: topic.id, partition: partition, leaderEpoch: listed.LeaderEpoch}, err
}

func (l *partitionLog) getLeader() *kgo.Broker { return l.connection.SeedBrokers()[0] }

// checkTopicID follows a request that names the topic but not its ID, and fails if a successor of the topic may have answered it.
func (l *partitionLog) checkTopicID(ctx context.Context) error {
	if l.topicID == [16]byte{} {
		return nil
	}
	topic, err := describeTopic(ctx, l.getLeader(), l.topic)
	if err == nil && topic.id != l.topicID {
		return kerr.UnknownTopicID
	}
	return err
}

var errOtherPartition = errors.New("the broker's response does not describe exactly the requested partition")

// fetchBatches returns the record batches from offset on, of which the first is whole even if it exceeds maxBytes.
func (l *partitionLog) fetchBatches(ctx context.Context, offset int64, maxBytes int32, maxWait time.Duration) (*kmsg.FetchResponseTopicPartition, error) {
	partition := kmsg.NewFetchRequestTopicPartition()
	partition.Partition, partition.CurrentLeaderEpoch, partition.FetchOffset, partition.PartitionMaxBytes = l.partition, l.leaderEpoch, offset, maxBytes
	request := kmsg.NewPtrFetchRequest()
	request.MinBytes, request.MaxBytes, request.MaxWaitMillis, request.IsolationLevel = 1, maxBytes, int32(maxWait.Milliseconds()), readCommitted
	request.Topics = []kmsg.FetchRequestTopic{{Topic: l.topic, TopicID: l.topicID, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
	response, err := request.RequestWith(ctx, l.getLeader())
	if err == nil {
		err = kerr.ErrorForCode(response.ErrorCode)
	}
	if err == nil && (len(response.Topics) != 1 || len(response.Topics[0].Partitions) != 1 || response.Topics[0].Partitions[0].Partition != l.partition) {
		err = errOtherPartition
	}
	if err == nil {
		err = kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
	}
	if err == nil && response.Version < firstFetchVersionWithID && len(response.Topics[0].Partitions[0].RecordBatches) > 0 {
		err = l.checkTopicID(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("fetch offset %d: %w", offset, err)
	}
	return &response.Topics[0].Partitions[0], nil
}

// fetchEnd describes what a fetch has after its last committed message, such as the markers of transactions.
type fetchEnd struct {
	nextOffset int64
	// last is nil if the fetch has no entry after that message.
	last *messageID
}

// decodeMessages returns the committed messages from offset on.
func (l *partitionLog) decodeMessages(batches *kmsg.FetchResponseTopicPartition, offset int64) (messages []*kgo.Record, end fetchEnd, err error) {
	options := kgo.ProcessFetchPartitionOpts{Offset: offset, IsolationLevel: kgo.ReadCommitted(), Topic: l.topic, Partition: l.partition}
	decoded, nextOffset := kgo.ProcessFetchPartition(options, batches, decompressor, nil)
	if messages = decoded.Records; len(messages) > 0 {
		offset = messages[len(messages)-1].Offset + 1
	} else if decoded.Err != nil {
		return nil, end, decoded.Err
	}
	if decoded.Err != nil || nextOffset <= offset { // After an error, the next fetch begins with the damaged batch, and reports it.
		return messages, end, nil
	}
	entries, err := l.decodeEntries(batches, offset)
	if end.nextOffset = nextOffset; len(entries) > 0 {
		end.last = newMessageID(entries[len(entries)-1])
	}
	return messages, end, err
}

// decodeEntries returns all that batches has from offset on, including aborted messages and transaction markers.
func (l *partitionLog) decodeEntries(batches *kmsg.FetchResponseTopicPartition, offset int64) ([]*kgo.Record, error) {
	options := kgo.ProcessFetchPartitionOpts{Offset: offset, KeepControlRecords: true, Topic: l.topic, Partition: l.partition}
	decoded, _ := kgo.ProcessFetchPartition(options, batches, decompressor, nil)
	return decoded.Records, decoded.Err
}

var decompressor = kgo.DefaultDecompressor()

// readMessageID identifies whatever has the given offset, also if it is aborted or a marker. It is nil if the offset is not in the log.
func (l *partitionLog) readMessageID(ctx context.Context, offset int64) (*messageID, error) {
	batches, err := l.fetchBatches(ctx, offset, 1, 0)
	if errors.Is(err, kerr.OffsetOutOfRange) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	entries, err := l.decodeEntries(batches, offset)
	if len(entries) == 0 {
		return nil, err
	} else if entries[0].Offset != offset {
		return nil, nil
	}
	return newMessageID(entries[0]), nil
}

// listOffset returns the start of the log for earliestTimestamp, and its high watermark for latestTimestamp.
func (l *partitionLog) listOffset(ctx context.Context, timestamp int64) (int64, error) {
	partition := kmsg.NewListOffsetsRequestTopicPartition()
	partition.Partition, partition.CurrentLeaderEpoch, partition.Timestamp = l.partition, l.leaderEpoch, timestamp
	request := kmsg.NewPtrListOffsetsRequest()
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: l.topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{partition}}}
	response, err := request.RequestWith(ctx, l.getLeader())
	if err == nil && (len(response.Topics) != 1 || len(response.Topics[0].Partitions) != 1) {
		err = errOtherPartition
	}
	if err == nil {
		err = kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
	}
	if err != nil {
		return 0, fmt.Errorf("list offsets: %w", err)
	}
	return response.Topics[0].Partitions[0].Offset, nil
}

// findEpochEnd returns the offset at which the leaders after epoch began to write, or -1 if the broker does not know it.
func (l *partitionLog) findEpochEnd(ctx context.Context, epoch int32) (int64, error) {
	partition := kmsg.NewOffsetForLeaderEpochRequestTopicPartition()
	partition.Partition, partition.CurrentLeaderEpoch, partition.LeaderEpoch = l.partition, l.leaderEpoch, epoch
	request := kmsg.NewPtrOffsetForLeaderEpochRequest()
	request.ReplicaID = -1
	request.Topics = []kmsg.OffsetForLeaderEpochRequestTopic{{Topic: l.topic, Partitions: []kmsg.OffsetForLeaderEpochRequestTopicPartition{partition}}}
	response, err := request.RequestWith(ctx, l.getLeader())
	if err == nil && (len(response.Topics) != 1 || len(response.Topics[0].Partitions) != 1) {
		err = errOtherPartition
	}
	if err == nil {
		err = kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
	}
	if err != nil {
		return 0, fmt.Errorf("find the end of leader epoch %d: %w", epoch, err)
	}
	return response.Topics[0].Partitions[0].EndOffset, nil
}
