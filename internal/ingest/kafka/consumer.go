// Package kafka stores each message of a Kafka topic exactly once.
//
// Each partition is a load. A batch commits together with the partition's new position, as a
// compare-and-set of the old one, so the catalog is the only state. Kafka's consumer group only
// divides the work: two consumers that both believe they own a partition cannot store a message twice.
//
// There is one path of recovery. After any error, a partition starts again from the catalog's
// position, and checks that the broker's log still continues it.
//
// A session of a partition has these steps, and any error starts the next session at the first:
//
//  1. Read the table and the load, ask all brokers for the topic's metadata, and connect to the leader with the highest epoch.
//  2. Compare the position with the log's start and end, the ends of its leader epochs, and its last entry. Commit each difference as a gap.
//  3. Fetch committed messages. A new topic ID or leader epoch ends the session, whether this broker or another reports it.
//  4. Read that last entry again, which detects a log that was replaced without such a change.
//  5. Parse the messages, store their rejects as a hidden batch, and commit. Repeat from step 3.
package kafka

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/ingest/remotetable"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

const (
	// sessionTimeout is how long the partitions of a killed consumer wait. It is the minimum that brokers allow by default.
	sessionTimeout    = 6 * time.Second
	heartbeatInterval = time.Second
	// rebalanceTimeout is how long a rebalance waits for a member, which gives up its partitions without finishing any work. It ends before
	// the session of a waiting member does, because kfake removes such a member without a reply. A member that misses it only joins again.
	rebalanceTimeout = sessionTimeout - 2*heartbeatInterval
	// metadataInterval bounds the time until a new partition is consumed.
	metadataInterval = 5 * time.Second
	// minParallelBatches keeps a single core busy while other batches wait for their commits.
	minParallelBatches = 4
)

// Config describes one consumer.
type Config struct {
	Cluster    *client.Client
	Connection Connection
	Topic      string
	// Group is the Kafka consumer group. By default it has a random name, which the catalog stores.
	Group string
	// Shard defaults to the receiving worker's own, and Source to "kafka:" and the topic.
	Table, Shard, Source string
	Parsing              logformat.MessageOptions
	// RereadsRetracted consumes a partition whose load is retracted from its start, instead of after the retracted messages.
	RereadsRetracted bool
	// Notify receives the messages for the operator.
	Notify func(string)
}

// Consumer consumes its share of the partitions of one topic.
type Consumer struct {
	Config
	brokers      *surveyor
	listings     *sharedCall[*topicLoads]
	kafkaOptions []kgo.Opt
	// batchSlots bounds the memory of decompressed messages and parsed batches.
	batchSlots *semaphore.Weighted

	storedCount, rejectedCount atomic.Uint64
	// notifiedOmissions has each result of MessageParser.ListOmissions that has been shown.
	notifiedOmissions sync.Map

	mu       sync.Mutex
	assigned map[int32]*partitionTask
	// stopErrors has the error of each partition that a bad message has stopped.
	stopErrors map[int32]error
}

// partitionTask is the goroutine of one assigned partition.
type partitionTask struct {
	cancel context.CancelFunc
	done   chan struct{}
}

// New returns a Consumer. It does not connect.
func New(config Config) (*Consumer, error) {
	if err := config.Parsing.Validate(); err != nil {
		return nil, err
	}
	if config.Source == "" {
		config.Source = "kafka:" + config.Topic
	}
	kafkaOptions, err := config.Connection.buildOptions()
	return &Consumer{
		Config: config, kafkaOptions: kafkaOptions, batchSlots: semaphore.NewWeighted(int64(max(minParallelBatches, 2*runtime.GOMAXPROCS(0)))),
		assigned: map[int32]*partitionTask{}, stopErrors: map[int32]error{},
	}, err
}

// GetCounts returns the records that this consumer has stored and quarantined. They omit a commit whose reply was lost.
func (c *Consumer) GetCounts() (storedCount, rejectedCount uint64) {
	return c.storedCount.Load(), c.rejectedCount.Load()
}

// Run consumes until ctx ends, and then returns the errors of the partitions that are stopped.
// It fails at once if the topic, the table or an option is wrong, and retries after any later error.
func (c *Consumer) Run(ctx context.Context) (err error) {
	c.brokers, c.listings = c.newSurveyor(), newSharedCall(c.readTopicLoads)
	defer c.brokers.closeClients()
	if err := c.prepareIngest(ctx); err != nil {
		return err
	}
	member, err := c.joinGroup(ctx)
	if err != nil {
		return err
	}
	watcher := panics.WaitGroup{OnPanic: panics.Exit}
	watcher.Go(func() { c.watchTopic(ctx) })
	for notifier := c.newErrorNotifier("consumer group " + c.Group); ctx.Err() == nil; {
		member.PollFetches(ctx).EachError(func(_ string, _ int32, err error) { notifier.notifyError(ctx, err) })
	}
	watcher.Wait()
	// Leaving hands the partitions over at once. If the broker is unreachable, the session expires instead.
	leaveContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), heartbeatInterval)
	defer cancel()
	partitions := c.listAssigned()
	c.stopPartitions(partitions)
	if member.LeaveGroupContext(leaveContext) == nil {
		member.Close()
	} else {
		panics.Go(panics.Ignore, member.Close)
	}
	return c.joinStopErrors(partitions)
}

func (c *Consumer) newKafkaClient(brokers []string, options ...kgo.Opt) (*kgo.Client, error) {
	return kgo.NewClient(slices.Concat(c.kafkaOptions, options, []kgo.Opt{kgo.SeedBrokers(brokers...)})...)
}

// prepareIngest checks the configuration, creates the table of an access log, and chooses the group.
func (c *Consumer) prepareIngest(ctx context.Context) error {
	if _, err := c.brokers.surveyTopic(ctx); err != nil {
		return err
	}
	format := c.Parsing.GetDeclaredFormat()
	table, err := c.fetchTable(ctx, c.Table)
	if isNotFound(err) && format.IsAccessLog() {
		if _, err = c.Cluster.Query(ctx, client.QueryRequest{SQL: remotetable.FormatCreateTable(c.Table, logformat.AccessLogColumns)}); err == nil {
			table, err = c.fetchTable(ctx, c.Table)
		}
	} else if isNotFound(err) {
		return fmt.Errorf("%w; define it with CREATE TABLE, or declare an access log with --format or --log-format", err)
	}
	if err != nil {
		return err
	}
	if _, err := logformat.NewMessageParser(table.columns, c.Parsing, logformat.Dialect{Format: format}, nil); err != nil {
		return err
	}
	// A name that depended only on the table would let the consumers of two clusters take each other's partitions.
	suffix, err := c.Cluster.CreateFollowerMark(ctx, loadtag.KafkaGroupMarkID, strings.ToLower(rand.Text()[:10]))
	if c.Group == "" {
		c.Group = fmt.Sprintf("shardstat-%s-%s", suffix, hashText(c.Table, c.Topic))
	}
	return err
}

// joinGroup returns a client that fetches nothing. Each partition has a connection of its own, so that one waits for no other.
func (c *Consumer) joinGroup(ctx context.Context) (*kgo.Client, error) {
	stop := func(_ context.Context, _ *kgo.Client, partitions map[string][]int32) {
		c.stopPartitions(partitions[c.Topic])
	}
	member, err := c.newKafkaClient(c.Connection.Brokers,
		kgo.ConsumerGroup(c.Group), kgo.DisableAutoCommit(), kgo.SessionTimeout(sessionTimeout), kgo.HeartbeatInterval(heartbeatInterval),
		kgo.RebalanceTimeout(rebalanceTimeout), kgo.MetadataMinAge(time.Second), kgo.MetadataMaxAge(metadataInterval), kgo.ConsumeResetOffset(kgo.NewOffset().AtEnd()),
		kgo.OnPartitionsAssigned(func(_ context.Context, _ *kgo.Client, partitions map[string][]int32) {
			c.startPartitions(ctx, partitions[c.Topic])
		}),
		kgo.OnPartitionsRevoked(stop), kgo.OnPartitionsLost(stop))
	if err == nil {
		member.PauseFetchTopics(c.Topic)
		member.AddConsumeTopics(c.Topic)
	}
	return member, err
}

func (c *Consumer) startPartitions(ctx context.Context, partitions []int32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, partition := range partitions {
		if c.assigned[partition] != nil || ctx.Err() != nil {
			continue
		}
		taskContext, cancel := context.WithCancel(ctx)
		task := &partitionTask{cancel: cancel, done: make(chan struct{})}
		c.assigned[partition] = task
		panics.Go(panics.Exit, func() {
			defer close(task.done)
			c.consumePartition(taskContext, partition)
		})
	}
	if len(partitions) > 0 && ctx.Err() == nil {
		c.Notify(fmt.Sprintf("consuming partitions %v of topic %s in group %s", slices.Sorted(maps.Keys(c.assigned)), c.Topic, c.Group))
	}
}

// stopPartitions abandons the commits in flight. If one takes effect later, the next owner's commit fails, and it starts again.
func (c *Consumer) stopPartitions(partitions []int32) {
	for _, task := range c.cancelTasks(partitions) {
		<-task.done
	}
}

func (c *Consumer) cancelTasks(partitions []int32) (tasks []*partitionTask) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, partition := range partitions {
		if task := c.assigned[partition]; task != nil {
			task.cancel()
			tasks = append(tasks, task)
			delete(c.assigned, partition)
		}
	}
	return tasks
}

func (c *Consumer) listAssigned() []int32 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Sorted(maps.Keys(c.assigned))
}

func (c *Consumer) countAssigned() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.assigned)
}

func (c *Consumer) joinStopErrors(partitions []int32) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, partition := range partitions {
		err = errors.Join(err, c.stopErrors[partition])
	}
	return err
}

func (c *Consumer) setStopError(partition int32, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stopErrors[partition] = err
}

// errorNotifier shows the errors of one retry loop, and omits immediate repeats.
type errorNotifier struct {
	notify            func(string)
	subject, lastText string
}

func (c *Consumer) newErrorNotifier(subject string) *errorNotifier {
	return &errorNotifier{notify: c.Notify, subject: subject}
}

// notifyError takes nil for a success. A conflict is no failure: another consumer or a change of the table came first.
func (n *errorNotifier) notifyError(ctx context.Context, err error) {
	switch {
	case err == nil:
		n.lastText = ""
	case ctx.Err() == nil && !isConflict(err) && err.Error() != n.lastText:
		n.lastText = err.Error()
		n.notify(fmt.Sprintf("%s: %s; retrying", n.subject, n.lastText))
	}
}

func isNotFound(err error) bool { return client.GetErrorCode(err) == "not_found" }

func isConflict(err error) bool { return client.GetErrorCode(err) == "conflict" }
