package recorder

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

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
)

// consumedTopic is a simulated Kafka cluster with its `ingest --kafka` processes. One goroutine at a time uses it.
type consumedTopic struct {
	sentBatches
	broker   *kfake.Cluster
	producer *kgo.Client
	// consumers[0] and consumers[1] share a group. The last has its own, so every partition always has two owners that compete.
	consumers [3]*backgroundProcess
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
	topic.consumers[index], err = r.restartProcess(topic.consumers[index], "consumer", nil, "ingest", "--table", string(history.Consumed), "--on-error", "quarantine",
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
			r.pauseProcess(topic.consumers[index])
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
		lines := formatCSV(r.config.Seed, history.Batch{Table: history.Consumed, Number: history.NewBatchNumber(abortedStream, topic.batchCount)})
		if hasBadLine := random.IntN(10) == 0; isCommitted {
			lines = r.recordNextBatch(&topic.sentBatches, hasBadLine)
		} else if hasBadLine {
			lines = "aborted\n" + lines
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
