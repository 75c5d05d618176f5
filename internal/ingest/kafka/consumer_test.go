package kafka

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/tools/kafkatest"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestConsumersSharePartitionsThroughRebalancesAndNewPartitions(t *testing.T) {
	f := newFixture(t, 4)
	for partition := range 4 {
		f.broker.Produce(int32(partition), formatMessages(100*partition, 100*partition+99)...)
	}
	first, second := f.startConsumer(), f.startConsumer()
	f.waitUntil(func(t *assert.CollectT) {
		require.Equal(t, []int{2, 2}, []int{first.countAssigned(), second.countAssigned()})
	})
	f.waitUntilConsumed(0, 399)

	f.broker.ShufflePartitionLeaders()
	f.broker.SetPartitionCount(6)
	f.broker.Produce(5, formatMessages(400, 449)...)
	require.NoError(t, first.stop())
	for partition := range 5 {
		f.broker.Produce(int32(partition), formatMessages(450+10*partition, 459+10*partition)...)
	}
	f.waitUntilConsumed(0, 499)
	assert.Empty(t, f.listGaps())
}

func isCommitOfRecords(request *http.Request) bool {
	return strings.Contains(request.URL.Path, "/requests/batches") && strings.Contains(request.Header.Get(client.HeaderLoad), `\"l\":`)
}

func TestStaleCommitStoresNeitherRecordsNorRejects(t *testing.T) {
	f := newFixture(t, 1)
	f.broker.Produce(0, append(formatMessages(1, 10), "bad")...)
	isDelayed, isReleased := make(chan struct{}), make(chan struct{})
	var delayOnce sync.Once
	var conflictCount atomic.Int64
	f.startConsumer(enableQuarantine, f.useTransport(func(request *http.Request) (*http.Response, error) {
		if isCommitOfRecords(request) {
			delayOnce.Do(func() { close(isDelayed); <-isReleased })
		}
		response, err := http.DefaultTransport.RoundTrip(request)
		if err == nil && isCommitOfRecords(request) && response.StatusCode == http.StatusConflict {
			conflictCount.Add(1)
		}
		return response, err
	}))
	<-isDelayed
	f.broker.Produce(0, formatMessages(11, 20)...)
	other := f.startConsumer(enableQuarantine, func(config *Config) { config.Group = "other" })
	f.waitUntilConsumed(1, 20)
	require.NoError(t, other.stop())
	close(isReleased)

	f.broker.Produce(0, formatMessages(21, 30)...)
	f.waitUntilConsumed(1, 30)
	assert.Positive(t, conflictCount.Load())
	assert.Equal(t, []string{"kafka:edge-logs/0 10 bad"}, f.runQuery("SELECT source, line, record FROM requests_rejects"))
	assert.EqualValues(t, 1, f.listPartitions(t)[0].RejectCount)
}

func TestTwoOwnersAndLostRepliesRepeatNothing(t *testing.T) {
	f := newFixture(t, 2)
	var requestCount atomic.Int64
	loseReplies := f.useTransport(func(request *http.Request) (*http.Response, error) {
		response, err := http.DefaultTransport.RoundTrip(request)
		if err == nil && request.Method == http.MethodPost && response.StatusCode == http.StatusOK && requestCount.Add(1)%3 == 0 {
			return nil, errors.Join(response.Body.Close(), errors.New("the reply is lost"))
		}
		return response, err
	})
	for _, group := range []string{"a", "b"} {
		f.startConsumer(enableQuarantine, loseReplies, func(config *Config) { config.Group = group })
	}
	for round := range 12 {
		f.broker.Produce(int32(round%2), append(formatMessages(10*round, 10*round+9), fmt.Sprint("bad ", round))...)
		if round%3 == 2 {
			f.waitUntilConsumed(0, 10*round+9)
		}
	}
	assert.Equal(t, []string{"12 12"}, f.runQuery("SELECT count(*), count(DISTINCT record) FROM requests_rejects"))
}

func TestOnlyCommittedTransactionsAreStored(t *testing.T) {
	f := newFixture(t, 1)
	producer := f.broker.NewProducer(kgo.TransactionalID("shipper"))
	beginTransaction := func(bounds ...int) {
		require.NoError(t, producer.BeginTransaction())
		require.NoError(t, producer.ProduceSync(t.Context(), kafkatest.NewRecords(0, formatMessages(bounds...)...)...).FirstErr())
	}
	beginTransaction(1, 5)
	require.NoError(t, producer.EndTransaction(t.Context(), kgo.TryCommit))
	beginTransaction(100, 109)
	f.broker.Produce(0, formatMessages(6, 7)...)
	consumer := f.startConsumer()
	f.waitUntil(func(t *assert.CollectT) {
		f.checkIDs(t, 1, 5)
		partition := f.listPartitions(t)[0].Partition
		require.EqualValues(t, 12, partition.Lag, "an open transaction counts as lag")
		require.Nil(t, partition.CaughtUpTime)
	})
	require.NoError(t, producer.EndTransaction(t.Context(), kgo.TryAbort))
	f.waitUntilConsumed(1, 7)

	require.NoError(t, consumer.stop())
	beginTransaction(110, 119)
	require.NoError(t, producer.EndTransaction(t.Context(), kgo.TryAbort))
	f.startConsumer()
	f.waitUntilConsumed(1, 7)
	assert.Empty(t, f.listGaps())
}

func TestResumeWithinAnAbortedTransaction(t *testing.T) {
	f := newFixture(t, 1)
	producer := f.broker.NewProducer(kgo.TransactionalID("shipper"))
	require.NoError(t, producer.BeginTransaction())
	for _, message := range []string{formatMessages(1, 1)[0], `{"id":2,"extra":0}`} {
		require.NoError(t, producer.ProduceSync(t.Context(), kafkatest.NewRecords(0, formatMessages(100, 102)...)...).FirstErr())
		f.broker.Produce(0, message)
	}
	require.NoError(t, producer.ProduceSync(t.Context(), kafkatest.NewRecords(0, formatMessages(100, 102)...)...).FirstErr())
	require.NoError(t, producer.EndTransaction(t.Context(), kgo.TryAbort))
	f.startConsumer()
	f.waitUntilStopped("stopped at offset 7: ")
	f.runQuery("ALTER TABLE requests ADD COLUMN extra bigint")
	f.waitUntilConsumed(1, 2)
}

func TestBadMessageStopsOnlyItsPartition(t *testing.T) {
	f := newFixture(t, 2)
	f.broker.Produce(0, formatMessages(1, 3)...)
	f.broker.Produce(0, formatMessages(4, 4)[0]+"\n"+`{"id":"five"}`, formatMessages(6, 6)[0])
	f.broker.Produce(1, formatMessages(7, 9)...)
	consumer := f.startConsumer()
	const expectedError = `stopped at offset 3: line 2, column "id": value "five"`
	f.waitUntilStopped(expectedError)
	f.waitUntil(func(t *assert.CollectT) { f.checkIDs(t, 1, 3, 7, 9) })
	assert.EqualValues(t, 2, f.listPartitions(t)[0].Partition.Lag)
	f.waitUntil(func(t *assert.CollectT) { require.Error(t, consumer.joinStopErrors([]int32{0})) })
	require.ErrorContains(t, consumer.stop(), "kafka:edge-logs/0: "+expectedError)

	f.startConsumer(enableQuarantine)
	f.waitUntilConsumed(1, 4, 6, 9)
	assert.Equal(t, []string{"3 id"}, f.runQuery("SELECT line, column_name FROM requests_rejects"))
	assert.Equal(t, client.LoadComplete, f.listPartitions(t)[0].State)
}

func TestColumnAddedWhileConsumingIsFilled(t *testing.T) {
	f := newFixture(t, 1)
	f.startConsumer(enableQuarantine)
	f.broker.Produce(0, formatMessages(1, 1)...)
	f.waitUntilConsumed(1, 1)
	f.runQuery("ALTER TABLE requests ADD COLUMN pop text")
	f.broker.Produce(0, `{"id":2,"pop":"fra1"}`)
	f.waitUntilConsumed(1, 2)
	assert.Equal(t, []string{"2"}, f.runQuery("SELECT id FROM requests WHERE pop = 'fra1'"))
	assert.Zero(t, f.listPartitions(t)[0].RejectCount)
}

func TestExpiredMessageIsABadMessage(t *testing.T) {
	f := newFixture(t, 1)
	consumer := f.startConsumer()
	f.broker.Produce(0, formatMessages(1, 1)...)
	f.waitUntilConsumed(1, 1)
	f.runCommand("retention", "--table", "requests", "30d")
	f.broker.Produce(0, formatMessages(2, 2)[0], `{"ts":"2001-01-01T00:00:00Z","id":3}`, formatMessages(4, 4)[0])
	f.waitUntilStopped(`stopped at offset 2: line 1, column "ts"`)
	f.checkIDs(t, 1, 2)
	_, err := f.api.Query(t.Context(), client.QueryRequest{SQL: "SELECT count(*) FROM requests WHERE ts >= '2001-01-01'"})
	assert.Equal(t, "expired", client.GetErrorCode(err))
	_ = consumer.stop() // It names the message only if the report of the stop has been acknowledged.
	f.startConsumer(enableQuarantine)
	f.waitUntilConsumed(1, 2, 4, 4)
	assert.Equal(t, []string{"2 ts"}, f.runQuery("SELECT line, column_name FROM requests_rejects"))
}

func (f *fixture) runCommand(arguments ...string) {
	f.Helper()
	_, err := clustertest.RunCommand(f, append(arguments, "--server", f.cluster.ListCoordinators()[0].HTTP)...)
	require.NoError(f, err)
}

func TestRetractedMessagesReturnOnlyOnRequest(t *testing.T) {
	f := newFixture(t, 2)
	retractPartition := func() {
		_, err := f.api.Retract(t.Context(), "requests", client.RetractRequest{Load: f.listPartitions(t)[0].ID})
		require.NoError(t, err)
	}
	f.broker.Produce(0, append(formatMessages(1, 5), "bad")...)
	f.broker.Produce(1, formatMessages(20, 21)...)
	consumer := f.startConsumer(enableQuarantine)
	f.waitUntilConsumed(1, 5, 20, 21)
	retractPartition()
	f.broker.Produce(0, formatMessages(6, 9)...)
	f.waitUntilConsumed(6, 9, 20, 21)
	assert.Empty(t, f.runQuery("SELECT record FROM requests_rejects"))

	require.NoError(t, consumer.stop())
	retractPartition()
	f.startConsumer(enableQuarantine, func(config *Config) { config.RereadsRetracted = true })
	f.waitUntilConsumed(1, 9, 20, 21)
	status, err := f.api.GetStatus(t.Context())
	require.NoError(t, err)
	require.Len(t, status.Sources, 1)
	assert.EqualValues(t, 1, status.Sources[0].RejectCount)
}

func TestPositionsBelongToTheTableAndNotToItsName(t *testing.T) {
	f := newFixture(t, 1)
	f.startConsumer()
	f.broker.Produce(0, formatMessages(1, 5)...)
	f.waitUntilConsumed(1, 5)
	f.runQuery("DROP TABLE requests")
	f.broker.Produce(0, formatMessages(6, 8)...)
	f.runCommand("undrop", "--table", "requests")
	f.waitUntilConsumed(1, 8)

	f.runQuery("DROP TABLE requests")
	f.runQuery(createTable)
	f.broker.Produce(0, formatMessages(9, 9)...)
	f.waitUntilConsumed(1, 9)
}

func TestRunningConsumerResumesFromARestoredBackup(t *testing.T) {
	f := newFixture(t, 2)
	// The consumer keeps its state in memory, and its requests go to whichever cluster is current.
	var coordinatorURL atomic.Pointer[string]
	coordinatorURL.Store(&f.cluster.ListCoordinators()[0].HTTP)
	originalHost := strings.TrimPrefix(*coordinatorURL.Load(), "http://")
	f.startConsumer(f.useTransport(func(request *http.Request) (*http.Response, error) {
		if request.URL.Host == originalHost {
			request = request.Clone(request.Context())
			request.URL.Host = strings.TrimPrefix(*coordinatorURL.Load(), "http://")
		}
		return http.DefaultTransport.RoundTrip(request)
	}))
	f.broker.Produce(0, formatMessages(1, 5)...)
	f.waitUntilConsumed(1, 5)
	backupDirectory := t.TempDir()
	f.runCommand("backup", "--to", backupDirectory)
	f.broker.Produce(0, formatMessages(6, 8)...)
	f.broker.Produce(1, formatMessages(9, 12)...)
	f.waitUntilConsumed(1, 12)

	original := f.cluster
	f.startCluster()
	f.runCommand("restore", "--from", backupDirectory)
	f.checkIDs(t, 1, 5)
	original.Kill()
	coordinatorURL.Store(&f.cluster.ListCoordinators()[0].HTTP)
	f.broker.Produce(0, formatMessages(13, 14)...)
	f.waitUntilConsumed(1, 14) // Partition 1 is idle, and notices the restore at its next report.
	assert.Empty(t, f.listGaps())
}

func TestTwoClustersEachConsumeEveryPartition(t *testing.T) {
	f := newFixture(t, 2)
	other := &fixture{T: t, broker: f.broker}
	other.startCluster()
	other.runQuery(createTable)
	f.startConsumer()
	other.startConsumer()
	for round := range 2 {
		f.broker.Produce(0, formatMessages(2*round, 2*round)...)
		f.broker.Produce(1, formatMessages(2*round+1, 2*round+1)...)
		f.waitUntilConsumed(0, 2*round+1)
		other.waitUntilConsumed(0, 2*round+1)
	}
}

func TestDialectSurvivesARestart(t *testing.T) {
	f := newFixture(t, 1)
	f.runQuery("DROP TABLE requests")
	f.runQuery("CREATE TABLE requests (ts timestamptz, object_id text, response_bytes bigint, customer text, id bigint)")
	const line = ` - - [01/Jan/2100:00:00:00 +0000] "GET /a HTTP/1.1" 200 7`
	setID := func(config *Config) { config.Parsing.ConstantByColumn = map[string]string{"id": "1"} }
	consumer := f.startConsumer(enableQuarantine, setID)
	f.broker.Produce(0, "shop.example 192.0.2.1"+line)
	f.waitUntilConsumed(1, 1)
	require.NoError(t, consumer.stop())
	f.broker.Produce(0, `{"id":7}`, `{"id":8}`, "shop.example 192.0.2.2"+line)
	f.startConsumer(enableQuarantine, setID)
	f.waitUntilConsumed(1, 1, 1, 1)
	assert.Equal(t, []string{"shop.example 14"}, f.runQuery("SELECT customer, sum(response_bytes) FROM requests GROUP BY 1"))
}

func TestFetchLargerThanABatchIsCommittedInParts(t *testing.T) {
	f := newFixture(t, 1)
	f.broker.Producer = f.broker.NewProducer(kgo.ProducerBatchCompression(kgo.ZstdCompression()))
	messages := formatMessages(1, 40)
	for index := range messages {
		messages[index] += strings.Repeat(" ", 500_000)
	}
	f.broker.Produce(0, messages...)
	f.startConsumer()
	f.waitUntilConsumed(1, 40)
}

func TestRefusedBatchIsHalvedDownToOneMessage(t *testing.T) {
	f := newFixture(t, 1)
	f.runQuery("ALTER TABLE requests ADD COLUMN pop text")
	var largeValue strings.Builder
	for range 200 {
		largeValue.WriteString(rand.Text())
	}
	f.broker.Produce(0, append(formatMessages(1, 5000), `{"pop":"`+largeValue.String()+`"}`)...)
	f.startConsumer(f.useTransport(func(request *http.Request) (*http.Response, error) {
		if request.ContentLength < 1000 {
			return http.DefaultTransport.RoundTrip(request)
		}
		body := io.NopCloser(strings.NewReader(`{"error":{"code":"too_large","message":"the batch exceeds the memory budget"}}`))
		return &http.Response{StatusCode: http.StatusRequestEntityTooLarge, Body: body}, request.Body.Close()
	}))
	f.waitUntilStopped("stopped at offset 5000: the batch exceeds the memory budget")
	f.checkIDs(t, 1, 5000)
}

func TestMessageThatFailsAGeneratedColumnIsBad(t *testing.T) {
	f := newFixture(t, 1)
	f.runQuery("ALTER TABLE requests ADD COLUMN inverse bigint GENERATED ALWAYS AS (100 / (id - 7)) STORED")
	f.broker.Produce(0, formatMessages(1, 20)...)
	consumer := f.startConsumer()
	f.waitUntilStopped("stopped at offset 6: ")
	f.checkIDs(t, 1, 6)
	_ = consumer.stop() // It names the message only if the report of the stop has been acknowledged.
	f.startConsumer(enableQuarantine)
	f.waitUntilConsumed(1, 6, 8, 20)
	assert.Equal(t, []string{"6"}, f.runQuery("SELECT line FROM requests_rejects WHERE message LIKE '%division by zero%'"))
}

func TestWrongConfigurationFailsAtOnce(t *testing.T) {
	f := newFixture(t, 1)
	for expectedError, change := range map[string]func(*Config){
		"UNKNOWN_TOPIC_OR_PARTITION":       func(config *Config) { config.Topic = "misspelled" },
		"define it with CREATE TABLE":      func(config *Config) { config.Table = "misspelled" },
		"pass the names of their fields":   func(config *Config) { config.Parsing.Format = logformat.CSV },
		`"status"`:                         func(config *Config) { config.Parsing.Header = "id,status" },
		`"misspelled"`:                     func(config *Config) { config.Parsing.ConstantByColumn = map[string]string{"misspelled": "1"} },
		"expected HOST:PORT":               func(config *Config) { config.Connection.Brokers = []string{"kafka://" + config.Connection.Brokers[0]} },
		"SASL needs --kafka-user":          func(config *Config) { config.Connection.Mechanism = "plain" },
		"messages must have a text format": func(config *Config) { config.Parsing.Format = logformat.Parquet },
	} {
		consumer, err := New(f.newConfig(change))
		if err == nil {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			err = consumer.Run(ctx)
			cancel()
		}
		assert.ErrorContains(t, err, expectedError)
	}
}

// The member neither joins again nor lets its session expire, as kfake treats one that was killed while it waited for a rebalance.
func TestUnresponsiveMemberBlocksItsGroupOnlyForTheRebalanceTimeout(t *testing.T) {
	f := newFixture(t, 1)
	requests := make(chan *kmsg.JoinGroupRequest, 1)
	f.broker.ControlKey(kmsg.JoinGroup.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		f.broker.DropControl()
		requests <- request.(*kmsg.JoinGroupRequest)
		return nil, nil, false
	})
	consumer := f.startConsumer()
	f.waitUntilConsumed()
	require.NoError(t, consumer.stop())

	request := *<-requests
	request.SessionTimeoutMillis = int32((5 * time.Minute).Milliseconds())
	require.Less(t, request.RebalanceTimeoutMillis, int32(sessionTimeout.Milliseconds()))
	for range 2 { // The first response only assigns the member's ID.
		response, err := request.RequestWith(t.Context(), f.broker.Producer)
		require.NoError(t, err)
		request.MemberID = response.MemberID
	}
	require.Len(t, f.broker.GroupInfo(request.Group).Members, 1)
	f.broker.Produce(0, formatMessages(1, 5)...)
	f.startConsumer()
	f.waitUntilConsumed(1, 5)
}

func TestStrayFirstMessageDoesNotFixTheDialect(t *testing.T) {
	f := newFixture(t, 1)
	f.runQuery("DROP TABLE requests")
	f.runQuery("CREATE TABLE requests (ts timestamptz, object_id text, response_bytes bigint, id bigint)")
	f.startConsumer(enableQuarantine, func(config *Config) { config.Parsing.ConstantByColumn = map[string]string{"id": "1"} })
	f.broker.Produce(0, "{}")
	f.waitUntilConsumed(1, 1)
	f.broker.Produce(0, `192.0.2.1 - - [01/Jan/2100:00:00:00 +0000] "GET /a HTTP/1.1" 200 7`)
	f.waitUntilConsumed(1, 1, 1, 1)
}

func TestOnlyTheRecordThatFailsAGeneratedColumnIsQuarantined(t *testing.T) {
	f := newFixture(t, 1)
	f.runQuery("ALTER TABLE requests ADD COLUMN inverse bigint GENERATED ALWAYS AS (100 / (id - 7)) STORED")
	f.broker.Produce(0, strings.Join(formatMessages(1, 20), "\n"))
	f.startConsumer(enableQuarantine, checkRows)
	f.waitUntilConsumed(1, 6, 8, 20)
	assert.Equal(t, formatMessages(7, 7), f.runQuery("SELECT record FROM requests_rejects"))
}

func TestRetryDuringAnOutageOfTheBrokersReadsNoLoads(t *testing.T) {
	f := newFixture(t, 1)
	consumer := f.startConsumer()
	f.waitUntilConsumed()
	require.NoError(t, consumer.stop())
	f.broker.Close()
	listingCount := consumer.listings.startedCount.Load()
	require.Error(t, (&session{Consumer: consumer.Consumer}).run(t.Context(), true))
	require.Equal(t, listingCount, consumer.listings.startedCount.Load())
}
