package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// The client's own consumer reacts to deleted offsets, truncation and recreated topics by moving its position, and returns to an abandoned
// branch of a log by repeating it. Here every move must be a commit in the catalog, so this file sends the requests
// itself, and the client decodes the responses.

// The special timestamps of a ListOffsets request.
const (
	latestTimestamp   = -1
	earliestTimestamp = -2
)

// readCommitted is the isolation level that withholds open transactions, and names the aborted ones.
const readCommitted = 1

// firstFetchVersionWithID came with Kafka 3.1, although topics have had IDs since 2.8.
const firstFetchVersionWithID = 13

// firstMetadataVersionWithReliableEpochs came with Kafka 2.4. Earlier brokers report an outdated epoch during a reassignment.
const firstMetadataVersionWithReliableEpochs = 9

// unknownEpoch is also what a request names to have no epoch checked.
const unknownEpoch = -1

// topicIdentity tells a topic from others of its name.
type topicIdentity struct {
	clusterID string
	// id is zero before Kafka 2.8.
	id [16]byte
}

func (t topicIdentity) hasID() bool { return t.id != [16]byte{} }

// isSameTopic allows for an upgrade, during which only some brokers report the ID.
func (t topicIdentity) isSameTopic(other topicIdentity) bool {
	return t.clusterID == other.clusterID && (t.id == other.id || !t.hasID() || !other.hasID())
}

// topicMetadata is what one broker knows about the topic.
type topicMetadata struct {
	topicIdentity
	partitions map[int32]partitionMetadata
	// addressByBroker has the brokers that are alive.
	addressByBroker map[int32]string
}

type partitionMetadata struct {
	leader, leaderEpoch int32
	replicas            []int32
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
	metadata := &topicMetadata{
		topicIdentity: topicIdentity{clusterID: *cmp.Or(response.ClusterID, new("")), id: topic.TopicID},
		partitions:    map[int32]partitionMetadata{}, addressByBroker: map[int32]string{},
	}
	for _, listed := range topic.Partitions {
		if response.Version < firstMetadataVersionWithReliableEpochs {
			listed.LeaderEpoch = unknownEpoch
		}
		metadata.partitions[listed.Partition] = partitionMetadata{leader: listed.Leader, leaderEpoch: listed.LeaderEpoch, replicas: listed.Replicas}
	}
	for _, broker := range response.Brokers {
		metadata.addressByBroker[broker.NodeID] = net.JoinHostPort(broker.Host, strconv.Itoa(int(broker.Port)))
	}
	return metadata, nil
}

// partitionLog reads one partition from one leader. Its requests name the topic's ID
// and the leader's epoch, so the broker refuses them once either has changed.
type partitionLog struct {
	connection *kgo.Client
	topic      string
	identity   topicIdentity
	partition  int32
	address    string
	// leaderEpoch is unknownEpoch before Kafka 2.4.
	leaderEpoch int32
}

// openLog returns a log whose connection the caller must close.
func (c *Consumer) openLog(topic *topicSurvey, partition int32) (*partitionLog, error) {
	leader, isListed := topic.leaders[partition]
	if !isListed {
		return nil, kerr.UnknownTopicOrPartition
	}
	if leader.address == "" {
		return nil, kerr.LeaderNotAvailable
	}
	versions := listMaxVersions()
	if !topic.hasID() { // A broker offers the later versions even if its controller assigns no IDs.
		versions.SetMaxKeyVersion(kmsg.Fetch.Int16(), firstFetchVersionWithID-1)
	}
	connection, err := c.newKafkaClient([]string{leader.address}, kgo.MaxVersions(versions))
	return &partitionLog{
		connection: connection, topic: c.Topic, identity: topic.topicIdentity, partition: partition, address: leader.address, leaderEpoch: leader.epoch,
	}, err
}

func (l *partitionLog) getLeader() *kgo.Broker { return l.connection.SeedBrokers()[0] }

// checkTopicID follows a request that names the topic but not its ID, and fails if a successor of the topic may have answered it.
func (l *partitionLog) checkTopicID(ctx context.Context) error {
	if !l.identity.hasID() {
		return nil
	}
	topic, err := describeTopic(ctx, l.getLeader(), l.topic)
	if err == nil && topic.id != l.identity.id {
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
	request.Topics = []kmsg.FetchRequestTopic{{Topic: l.topic, TopicID: l.identity.id, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
	response, err := request.RequestWith(ctx, l.getLeader())
	// A broker answers a fetch that exceeds its quota without any topic (KIP-219). The client delays the next request by the throttle time.
	for err == nil && response.ErrorCode == 0 && response.ThrottleMillis > 0 && len(response.Topics) == 0 {
		response, err = request.RequestWith(ctx, l.getLeader())
	}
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
	// entries is empty if the fetch has none after that message.
	entries []*kgo.Record
}

// decodeMessages returns the committed messages from offset on.
func (l *partitionLog) decodeMessages(batches *kmsg.FetchResponseTopicPartition, offset int64) (messages []*kgo.Record, end fetchEnd, err error) {
	batches = cutAfterEmptiedMarker(batches, offset)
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
	end.nextOffset = nextOffset
	end.entries, err = l.decodeEntries(batches, offset)
	return messages, end, err
}

// decodeEntries returns all that batches has from offset on, including aborted messages and transaction markers.
func (l *partitionLog) decodeEntries(batches *kmsg.FetchResponseTopicPartition, offset int64) ([]*kgo.Record, error) {
	options := kgo.ProcessFetchPartitionOpts{Offset: offset, KeepControlRecords: true, Topic: l.topic, Partition: l.partition}
	decoded, _ := kgo.ProcessFetchPartition(options, batches, decompressor, nil)
	return decoded.Records, decoded.Err
}

var decompressor = kgo.DefaultDecompressor()

// readEntry returns whatever has the given offset, also if it is aborted or a marker. It is nil if the offset is not in the log.
func (l *partitionLog) readEntry(ctx context.Context, offset int64) (*kgo.Record, error) {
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
	return entries[0], nil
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

// epochEnd is where the leaders after an epoch began to write.
type epochEnd struct {
	// offset is -1 if the broker cannot tell it.
	offset int64
	// epoch is that of the entry before offset. isEpochAbsent is set if it is below the requested one, of which the log has no entry.
	epoch         int32
	isEpochAbsent bool
}

func (e epochEnd) getOffsetOr(defaultOffset int64) int64 {
	if e.offset < 0 {
		return defaultOffset
	}
	return e.offset
}

// epochStart is the offset at which a leader began to write, and the epoch of the entry before it.
type epochStart struct {
	Offset        int64 `json:"n"`
	PreviousEpoch int32 `json:"e"`
}

// findEpochStart returns nil if the leader cannot tell where its epoch starts.
func (l *partitionLog) findEpochStart(ctx context.Context) (*epochStart, error) {
	end, err := l.findEpochEnd(ctx, l.leaderEpoch-1)
	if end.offset < 0 {
		return nil, err
	}
	return &epochStart{Offset: end.offset, PreviousEpoch: end.epoch}, nil
}

// findEpochEnd has no offset for an epoch that has not ended, and after an error.
func (l *partitionLog) findEpochEnd(ctx context.Context, epoch int32) (epochEnd, error) {
	unknown := epochEnd{offset: -1}
	if epoch < 0 || epoch >= l.leaderEpoch {
		return unknown, nil
	}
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
		return unknown, fmt.Errorf("find the end of leader epoch %d: %w", epoch, err)
	}
	found := response.Topics[0].Partitions[0]
	isEpochAbsent := found.EndOffset >= 0 && 0 <= found.LeaderEpoch && found.LeaderEpoch < epoch
	return epochEnd{offset: found.EndOffset, epoch: found.LeaderEpoch, isEpochAbsent: isEpochAbsent}, nil
}
