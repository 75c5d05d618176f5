package recorder

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/shardstat/shardstat/internal/tools/kafkatest/halfopen"
	"github.com/shardstat/shardstat/test/history"
)

const (
	kafkaTopic     = "history"
	partitionCount = 4
	// abortedStream has the batches of aborted transactions. They are not recorded as writes, so the checker reports any that is stored.
	abortedStream = 1
	// consumerPause outlasts a consumer's session, so that its partitions move while it holds fetched messages.
	consumerPause = 8 * time.Second
)

// consumedTopic is a simulated Kafka cluster with its `ingest --kafka` processes. One goroutine at a time uses it.
type consumedTopic struct {
	broker   *kfake.Cluster
	producer *kgo.Client
	// consumers[0] and consumers[1] share a group. The last has its own, so every partition always has two owners that compete.
	consumers                [3]*backgroundProcess
	batchCount, badLineCount int
	// err is the first failure of the recorder's own operations.
	err error
}

func (r *Recorder) startConsuming() (err error) {
	topic := r.consumed
	if topic.broker, err = kfake.NewCluster(kfake.SeedTopics(partitionCount, kafkaTopic), kfake.ListenFn(halfopen.Listen)); err != nil {
		return err
	}
	topic.producer, err = kgo.NewClient(kgo.SeedBrokers(topic.broker.ListenAddrs()...), kgo.DefaultProduceTopic(kafkaTopic),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.TransactionalID("recorder"), kgo.MetadataMinAge(pollInterval), kgo.ProducerLinger(0))
	for index := range topic.consumers {
		err = errors.Join(err, r.restartConsumer(index))
	}
	return err
}

func (t *consumedTopic) stopProcesses() {
	for _, consumer := range t.consumers {
		consumer.killAndWait()
	}
	if t.producer != nil {
		t.producer.Close()
	}
	if t.broker != nil {
		t.broker.Close()
	}
}

func (r *Recorder) restartConsumer(index int) (err error) {
	topic := r.consumed
	topic.consumers[index].killAndWait()
	topic.consumers[index], err = r.startProcess("consumer", "ingest", "--table", string(history.Consumed), "--on-error", "quarantine",
		"--kafka", strings.Join(topic.broker.ListenAddrs(), ","), "--topic", kafkaTopic, "--group", fmt.Sprint("group-", index/2), "--header", strings.TrimSpace(csvHeader))
	return err
}

// runProducer produces transactions, kills and pauses the consumers, and moves the leaders of the partitions.
func (r *Recorder) runProducer(ctx context.Context, random *rand.Rand) {
	topic := r.consumed
	for topic.err == nil && r.sleepThinkTime(ctx, random, 1) {
		switch index := random.IntN(len(topic.consumers)); random.IntN(150) {
		case 0, 1:
			topic.err = r.restartConsumer(index)
		case 2:
			consumer := topic.consumers[index]
			_ = consumer.Signal(syscall.SIGSTOP) // Both signals fail only if the consumer has exited.
			time.AfterFunc(consumerPause, func() { _ = consumer.Signal(syscall.SIGCONT) })
		case 3:
			topic.broker.ShufflePartitionLeaders()
		default:
			topic.err = r.produceTransaction(random, random.IntN(6) > 0)
		}
	}
}

// produceTransaction sends a few batches, each as one message of several lines, of which one may be bad.
func (r *Recorder) produceTransaction(random *rand.Rand, isCommitted bool) error {
	topic := r.consumed
	var messages []*kgo.Record
	for range 1 + random.IntN(3) {
		batch := history.Batch{Table: history.Consumed, Number: history.NewBatchNumber(abortedStream, topic.batchCount)}
		badLine, hasBadLine := "aborted\n", random.IntN(10) == 0
		if isCommitted {
			batch.Number, badLine = history.NewBatchNumber(0, topic.batchCount), fmt.Sprintln("bad", topic.badLineCount)
			span := history.Span{Start: r.GetTime(), End: r.GetTime()}
			appendEvent(r, &r.history.Writes, history.Write{Outcome: history.Outcome{Span: span}, Kind: history.FileWrite, Batch: batch})
			if topic.batchCount++; hasBadLine {
				topic.badLineCount++
			}
		}
		lines := formatCSV(r.config.Seed, batch)
		if hasBadLine {
			lines = badLine + lines
		}
		messages = append(messages, &kgo.Record{Partition: random.Int32N(partitionCount), Value: []byte(lines)})
	}
	ctx, cancel := context.WithTimeout(context.Background(), conditionTimeout) // The end of the load must not leave a transaction open.
	defer cancel()
	if err := topic.producer.BeginTransaction(); err != nil {
		return err
	}
	return errors.Join(topic.producer.ProduceSync(ctx, messages...).FirstErr(), topic.producer.EndTransaction(ctx, kgo.TransactionEndTry(isCommitted)))
}

func (r *Recorder) waitUntilConsumed(ctx context.Context) {
	topic := r.consumed
	var expected []history.BatchRun
	for index := range topic.batchCount {
		batch := history.Batch{Table: history.Consumed, Number: history.NewBatchNumber(0, index)}
		expected = history.AppendBatch(expected, batch.Number, batch.CountRecords())
	}
	r.waitUntilContents(ctx, fmt.Sprintf("all %d committed messages are stored once", topic.batchCount), history.Consumed,
		func(runs []history.BatchRun) bool { return slices.Equal(runs, expected) })
	if topic.badLineCount == 0 {
		return
	}
	r.WaitUntil(ctx, fmt.Sprintf("all %d bad lines of messages are quarantined once", topic.badLineCount), func() error {
		var response struct{ Rows [][]string }
		request := queryRequest{SQL: fmt.Sprintf("SELECT count(*), count(DISTINCT record) FROM %s_rejects", history.Consumed)}
		if outcome := r.callJSON(ctx, http.MethodPost, r.config.Coordinators[0], "/v1/query", request, &response); !outcome.IsSuccess() {
			return getError(outcome)
		}
		if counts := strings.Join(slices.Concat(response.Rows...), " "); counts != fmt.Sprint(topic.badLineCount, topic.badLineCount) {
			return fmt.Errorf("the counts of all and of distinct rejects are %s", counts)
		}
		return nil
	})
}
