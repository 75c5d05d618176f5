package kafka

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/shardstat/shardstat/internal/tools/kafkatest"
)

// startReplica starts a cluster of one broker with the log in directory, and raises its leader epoch by electionCount.
func (f *fixture) startReplica(directory string, electionCount int) *kafkatest.Broker {
	broker := kafkatest.Start(f, 1, []kfake.Opt{kfake.NumBrokers(1), kfake.DataDir(directory), kfake.SyncWrites()})
	for range electionCount {
		broker.ShufflePartitionLeaders()
	}
	return broker
}

func TestConsumerLeavesADeposedLeaderAndNeverReturns(t *testing.T) {
	directory := t.TempDir()
	f := newFixture(t, 1, kfake.NumBrokers(1), kfake.DataDir(directory), kfake.SyncWrites())
	f.broker.Produce(0, formatMessages(0, 4)...)
	deposed, elected := f.broker, f.startReplica(kafkatest.CopyDirectory(t, directory), 1)
	elected.Produce(0, formatMessages(5, 9)...)
	var isElected atomic.Bool
	elected.ControlKey(kmsg.Metadata.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		elected.KeepControl()
		return nil, errors.New("not elected yet"), !isElected.Load()
	})
	useBothBrokers := func(config *Config) {
		config.Connection.Brokers = append(deposed.ListenAddrs(), elected.ListenAddrs()...)
	}
	consumer := f.startConsumer(useBothBrokers)
	f.waitUntilConsumed(0, 4)

	isElected.Store(true)
	f.broker = elected
	f.waitUntilConsumed(0, 9)
	require.NoError(t, consumer.stop())
	elected.Produce(0, formatMessages(10, 11)...)
	f.startConsumer(useBothBrokers)
	f.waitUntilConsumed(0, 11)
	assert.Empty(t, f.listGaps())
}

func TestOlderLeaderMovesNoPositionUntilTheReplicasConfirmIt(t *testing.T) {
	directory := t.TempDir()
	f := newFixture(t, 1, kfake.NumBrokers(1), kfake.DataDir(directory), kfake.SyncWrites())
	f.broker.Produce(0, formatMessages(0, 4)...)
	older := f.broker
	f.broker = f.startReplica(kafkatest.CopyDirectory(t, directory), 1)
	f.broker.Produce(0, formatMessages(5, 9)...)
	consumer := f.startConsumer()
	f.waitUntilConsumed(0, 9)
	require.NoError(t, consumer.stop())

	consumer.Connection.Brokers = older.ListenAddrs()
	consumer.brokers = consumer.newSurveyor()
	defer consumer.brokers.closeClients()
	loads, err := consumer.listTopicLoads(t.Context())
	require.NoError(t, err)
	current := &session{Consumer: consumer.Consumer}
	current.checkpoint, err = loads.findCheckpoint(0)
	require.NoError(t, err)
	current.log, err = consumer.openLog(loads.topic, 0)
	require.NoError(t, err)
	defer current.log.connection.Close()
	require.ErrorContains(t, current.skipGaps(t.Context(), partitionLeader{isConfirmed: false}), "have not confirmed")
	require.Empty(t, f.listGaps())
	require.NoError(t, current.skipGaps(t.Context(), partitionLeader{isConfirmed: true}))
	require.Len(t, f.listGaps(), 1)
}

func TestReturnToAnAbandonedLogRepeatsNothing(t *testing.T) {
	directory := t.TempDir()
	f := newFixture(t, 1, kfake.NumBrokers(1), kfake.DataDir(directory), kfake.SyncWrites())
	consumeUntil := func(bounds ...int) {
		consumer := f.startConsumer()
		f.waitUntilConsumed(bounds...)
		require.NoError(t, consumer.stop())
	}
	f.broker.Produce(0, formatMessages(0, 4)...)
	laggingDirectory := kafkatest.CopyDirectory(t, directory)
	f.broker.Produce(0, formatMessages(5, 19)...)
	consumeUntil(0, 19)
	f.broker.Produce(0, formatMessages(20, 21)...)

	f.broker = f.startReplica(laggingDirectory, 1)
	f.broker.Produce(0, formatMessages(100, 104)...)
	consumeUntil(0, 19, 100, 104)

	f.broker = f.startReplica(kafkatest.CopyDirectory(t, directory), 2)
	f.broker.Produce(0, formatMessages(200, 201)...)
	consumeUntil(0, 21, 100, 104, 200, 201)
	assert.Len(t, f.listGaps(), 2)
}

func TestTruncationBeyondThePositionIsAGap(t *testing.T) {
	directory := t.TempDir()
	f := newFixture(t, 1, kfake.NumBrokers(1), kfake.DataDir(directory), kfake.SyncWrites())
	f.broker.Produce(0, append(formatMessages(0, 4), "bad")...)
	laggingDirectory := kafkatest.CopyDirectory(t, directory)
	f.broker.Produce(0, formatMessages(5, 9)...)
	consumer := f.startConsumer()
	f.waitUntilStopped("stopped at offset 5")
	_ = consumer.stop() // It names the message only if the report of the stop has been acknowledged.

	f.broker = f.startReplica(laggingDirectory, 1)
	f.broker.Produce(0, formatMessages(100, 109)...)
	f.startConsumer(enableQuarantine)
	f.waitUntilConsumed(0, 4, 100, 109)
	assert.Equal(t, []string{"kafka:edge-logs/0: the log was truncated, so its old messages from offset 6 to 10 are missing"}, f.listGaps())
}

func TestThrottledFetchIsRepeated(t *testing.T) {
	f := newFixture(t, 1, kfake.NumBrokers(1))
	f.broker.Produce(0, formatMessages(0, 4)...)
	fetchCount := 0
	f.broker.ControlKey(kmsg.Fetch.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		f.broker.KeepControl()
		response := request.ResponseKind().(*kmsg.FetchResponse)
		response.ThrottleMillis = 1
		fetchCount++
		return response, nil, fetchCount%2 == 1
	})
	f.startConsumer()
	f.waitUntilConsumed(0, 4)
	f.broker.Produce(0, formatMessages(5, 9)...)
	f.waitUntilConsumed(0, 9)
}

func TestFetchOfATopicWithoutIDNamesTheTopic(t *testing.T) {
	broker := kafkatest.Start(t, 1, []kfake.Opt{kfake.NumBrokers(1)})
	consumer, err := New(Config{Connection: Connection{Brokers: broker.ListenAddrs()}, Topic: kafkatest.Topic})
	require.NoError(t, err)
	log, err := consumer.openLog(&topicSurvey{leaders: map[int32]partitionLeader{0: {address: broker.ListenAddrs()[0]}}}, 0)
	require.NoError(t, err)
	defer log.connection.Close()
	_, err = log.fetchBatches(t.Context(), 0, 1, 0)
	require.NoError(t, err)
}

// newAnswer describes a topic whose only partition has the replicas 0 to 2. A broker's address is its number.
func newAnswer(topicID byte, leader, leaderEpoch int32, liveBrokers ...int32) *topicMetadata {
	answer := &topicMetadata{
		topicIdentity: topicIdentity{id: [16]byte{topicID}}, addressByBroker: map[int32]string{},
		partitions: map[int32]partitionMetadata{0: {leader: leader, leaderEpoch: leaderEpoch, replicas: []int32{0, 1, 2}}},
	}
	for _, broker := range liveBrokers {
		answer.addressByBroker[broker] = fmt.Sprint(broker)
	}
	return answer
}

func TestSurveyTrustsNoSingleBroker(t *testing.T) {
	outdated, current := newAnswer(1, 0, 0, 0, 1, 2), newAnswer(1, 1, 1, 1, 2)
	recreated, recreatedBesideOutdated := newAnswer(2, 1, 0, 1, 2), newAnswer(2, 1, 0, 0, 1, 2)
	for name, test := range map[string]struct {
		answers                  brokerAnswers
		expectedLeader           partitionLeader
		expectedTopicID          byte
		expectsIdentityConfirmed bool
	}{
		"one deposed leader":          {brokerAnswers{"0": outdated, "1": current, "2": current}, partitionLeader{"1", 1, true}, 1, true},
		"only one current broker":     {brokerAnswers{"0": outdated, "1": current, "2": outdated}, partitionLeader{"1", 1, true}, 1, true},
		"only the deposed leader":     {brokerAnswers{"0": outdated}, partitionLeader{"0", 0, false}, 1, false},
		"the new leader is silent":    {brokerAnswers{"0": outdated, "2": outdated}, partitionLeader{"0", 0, false}, 1, false},
		"all are restored":            {brokerAnswers{"0": outdated, "1": outdated, "2": outdated}, partitionLeader{"0", 0, true}, 1, true},
		"a fenced broker's old topic": {brokerAnswers{"0": outdated, "1": recreated, "2": recreated}, partitionLeader{"1", 0, true}, 2, true},
		"a live broker's old topic": {
			brokerAnswers{"0": outdated, "1": recreatedBesideOutdated, "2": recreatedBesideOutdated}, partitionLeader{"1", 0, false}, 2, false,
		},
		"as many with each topic": {brokerAnswers{"0": newAnswer(3, 0, 0, 0, 1), "1": newAnswer(2, 1, 0, 1)}, partitionLeader{"1", 0, true}, 2, true},
		"two leaders without epochs": {
			brokerAnswers{"0": newAnswer(0, 0, -1, 0, 1, 2), "1": newAnswer(0, 1, -1, 0, 1, 2), "2": newAnswer(0, 1, -1, 0, 1, 2)}, partitionLeader{"1", -1, false}, 0, true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			survey := test.answers.summarize(time.Time{})
			assert.Equal(t, test.expectedLeader, survey.leaders[0])
			assert.Equal(t, test.expectedTopicID, survey.id[0])
			assert.Equal(t, test.expectsIdentityConfirmed, survey.isIdentityConfirmed)
		})
	}
}

func TestOnlyAConfirmedLeaderProvesThatAPartitionIsCaughtUp(t *testing.T) {
	current := &session{Consumer: &Consumer{brokers: &surveyor{}}, log: &partitionLog{address: "0"}}
	outdated, surveyTime := newAnswer(1, 0, 0, 0, 1, 2), time.Unix(1, 0)
	current.brokers.latest.Store(brokerAnswers{"0": outdated}.summarize(surveyTime))
	require.NoError(t, current.checkLeader())
	require.Zero(t, current.confirmedTime)
	current.brokers.latest.Store(brokerAnswers{"0": outdated, "1": outdated, "2": outdated}.summarize(surveyTime))
	require.NoError(t, current.checkLeader())
	require.Equal(t, surveyTime, current.confirmedTime)
}
