package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock"
)

const (
	// commitInterval is the minimum time between the commits of a partition that has caught up. It bounds the load on the catalog.
	commitInterval = 500 * time.Millisecond
	// reportInterval is the maximum time between the commits of an idle partition, which show that it is still consumed.
	reportInterval = 10 * time.Second
	maxFetchWait   = 500 * time.Millisecond

	// The fetches of all partitions share totalFetchBytes, within these bounds for each.
	totalFetchBytes = 64 << 20
	minFetchBytes   = 256 << 10
	maxFetchBytes   = 4 << 20

	minBackoff = 50 * time.Millisecond
	maxBackoff = 2 * time.Second
	// stoppedBackoff is the time until a bad message is parsed again, because a change of the table may have made it valid.
	stoppedBackoff = 5 * time.Second
)

// stopError says why a message can be neither stored nor quarantined.
type stopError struct {
	offset int64
	cause  error
}

func (e *stopError) Error() string { return fmt.Sprintf("stopped at offset %d: %s", e.offset, e.cause) }

var (
	errOverwritten   = errors.New("the broker's log no longer has the last stored message")
	errLeaderChanged = errors.New("the brokers report another leader or topic ID")
)

func isOutOfRange(err error) bool { return errors.Is(err, kerr.OffsetOutOfRange) }

// consumePartition runs one session after another until ctx ends.
func (c *Consumer) consumePartition(ctx context.Context, partition int32) {
	name := c.formatLoadName(partition)
	notifier, backoff := c.newErrorNotifier(name), minBackoff
	c.setStopError(partition, nil)
	for isRetry := false; ; isRetry = true {
		current := &session{Consumer: c, partition: partition}
		err := current.run(ctx, isRetry)
		if current.hasCommitted {
			notifier.notifyError(ctx, nil)
			backoff = minBackoff
		}
		notifier.notifyError(ctx, err)
		if _, isStopped := errors.AsType[*stopError](err); isStopped {
			c.setStopError(partition, fmt.Errorf("%s: %w", name, err))
			backoff = stoppedBackoff
		}
		if clock.Sleep(ctx, backoff) != nil {
			return
		}
		backoff = min(2*backoff, maxBackoff)
	}
}

// session consumes one partition from the catalog's position until the first error.
type session struct {
	*Consumer
	partition  int32
	checkpoint *checkpoint
	log        *partitionLog
	table      *destination
	// progress is what the next commit reports.
	progress client.PartitionProgress
	// The high watermark was at most targetOffset at targetTime. A partition with
	// constant traffic may never reach its current end, but it reaches each former one.
	targetOffset int64
	targetTime   time.Time
	// confirmedTime is the latest time at which the leader of log is known to have been the current one.
	confirmedTime time.Time
	// highWatermark is that of the last fetch.
	highWatermark int64
	commitTime    time.Time
	hasCommitted  bool
}

// run asks the brokers first if isRetry, so that their outage causes no load on the catalog.
func (s *session) run(ctx context.Context, isRetry bool) error {
	if isRetry {
		survey, err := s.brokers.surveyTopic(ctx)
		if err != nil {
			return err
		}
		if err := survey.getLeaderError(s.partition); err != nil {
			return err
		}
	}
	loads, err := s.listTopicLoads(ctx)
	if err != nil {
		return err
	}
	s.table = loads.table
	if s.checkpoint, err = loads.findCheckpoint(s.partition); err != nil {
		return err
	}
	if s.log, err = s.openLog(loads.topic, s.partition); err != nil {
		return err
	}
	defer s.log.connection.Close()
	if stored := s.checkpoint.load.Partition; stored != nil {
		s.progress.EndOffset = stored.EndOffset
	}
	if err := s.checkAcquiredTopicID(ctx, loads); err != nil {
		return err
	}
	err = s.skipGaps(ctx, loads.topic.leaders[s.partition])
	for err == nil {
		err = s.consumeFetch(ctx)
	}
	if stopped, isStopped := errors.AsType[*stopError](err); isStopped {
		update := client.PartitionUpdate{PartitionProgress: s.progress}
		update.Error = stopped.Error()
		next := commit{position: s.checkpoint.position, update: update}
		next.position.observeHighWatermark(s.highWatermark)
		if err := s.checkpoint.storeCommit(ctx, next); err != nil {
			return err
		}
	}
	return err
}

// checkAcquiredTopicID starts a load again if its topic, which got an ID in an upgrade of Kafka, has since been recreated.
func (s *session) checkAcquiredTopicID(ctx context.Context, loads *topicLoads) error {
	stored, topicID := s.checkpoint.position, loads.getAcquiredTopicID()
	if topicID == "" || stored.TopicID == "" || stored.TopicID == topicID {
		s.checkpoint.position.TopicID = cmp.Or(topicID, stored.TopicID)
		return nil
	}
	if !loads.topic.isIdentityConfirmed {
		return errors.New("the topic has another ID than before, but not all brokers report it")
	}
	return s.commitGap(ctx, position{TopicID: topicID}, describeRecreation(uint64(stored.NextOffset)))
}

func (s *session) commitGap(ctx context.Context, next position, gap string) error {
	if err := s.log.checkTopicID(ctx); err != nil {
		return err
	}
	if err := s.storeCommit(ctx, commit{position: next, update: client.PartitionUpdate{Gap: gap}}); err != nil {
		return err
	}
	s.Notify(s.checkpoint.load.Name + ": gap: " + gap)
	return nil
}

// skipGaps moves the checkpoint until the broker's log continues it.
func (s *session) skipGaps(ctx context.Context, leader partitionLeader) error {
	for {
		stored := s.checkpoint.position
		next, gap, err := s.log.reconcilePosition(ctx, stored)
		if err != nil {
			return err
		}
		if gap == "" {
			s.checkpoint.position = next
			return nil
		}
		// The log of a deposed leader looks truncated, and only an epoch proves that a leader is not older than the position.
		if leader.epoch < max(0, stored.LeaderEpoch) && !leader.isConfirmed {
			return fmt.Errorf("broker %s, the leader in epoch %d, does not continue the position of epoch %d, and the other replicas have not confirmed that it leads",
				leader.address, leader.epoch, stored.LeaderEpoch)
		}
		if err := s.commitGap(ctx, next, gap); err != nil {
			return err
		}
	}
}

// storeCommit adds the session's progress to next.
func (s *session) storeCommit(ctx context.Context, next commit) error {
	progress := s.progress
	if !s.targetTime.IsZero() && next.position.NextOffset >= s.targetOffset {
		progress.CaughtUpTime = new(s.targetTime)
	}
	next.update.PartitionProgress = progress
	next.position.observeHighWatermark(s.highWatermark)
	if err := s.checkpoint.storeCommit(ctx, next); err != nil {
		return err
	}
	s.progress, s.commitTime, s.hasCommitted = progress, time.Now(), true
	s.setStopError(s.partition, nil)
	return nil
}

// checkLeader compares the session's leader with the latest survey. A deposed leader reports no error, and no new message.
func (s *session) checkLeader() error {
	survey := s.brokers.latest.Load()
	switch leader, isListed := survey.leaders[s.partition]; {
	case !survey.isSameTopic(s.log.identity):
		return errLeaderChanged
	case !isListed || leader.epoch < s.log.leaderEpoch: // Only outdated brokers have answered.
	case leader.epoch > s.log.leaderEpoch || leader.address != s.log.address:
		return errLeaderChanged
	case leader.isConfirmed:
		s.confirmedTime = survey.startTime
	}
	return nil
}

// consumeFetch stores the messages of one fetch.
func (s *session) consumeFetch(ctx context.Context) error {
	if err := s.checkLeader(); err != nil {
		return err
	}
	startTime, offset := time.Now(), s.checkpoint.position.NextOffset
	maxBytes := min(max(totalFetchBytes/max(1, s.countAssigned()), minFetchBytes), maxFetchBytes)
	batches, err := s.log.fetchBatches(ctx, offset, int32(maxBytes), maxFetchWait)
	if err != nil {
		return err
	}
	s.progress.EndOffset, s.highWatermark = uint64(batches.HighWatermark), batches.HighWatermark
	if offset >= s.targetOffset {
		s.targetOffset, s.targetTime = max(batches.HighWatermark, s.checkpoint.position.HighWatermark), s.confirmedTime
	}
	if len(batches.RecordBatches) > 0 || time.Since(s.commitTime) >= reportInterval {
		if err := s.storeBatches(ctx, batches); err != nil {
			return err
		}
	}
	// A broker without transactions reports no last stable offset.
	if next := s.checkpoint.position.NextOffset; next == offset || next >= batches.HighWatermark || next == batches.LastStableOffset {
		return clock.Sleep(ctx, commitInterval-time.Since(startTime))
	}
	return nil
}

// storeBatches commits at least once.
func (s *session) storeBatches(ctx context.Context, batches *kmsg.FetchResponseTopicPartition) error {
	// This check follows the fetch, so it covers a broker that has replaced the log without a new topic ID or leader epoch.
	if isOverwritten, err := s.log.isOverwritten(ctx, s.checkpoint.position.Last); err != nil {
		return err
	} else if isOverwritten {
		return errOverwritten
	}
	if err := s.batchSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.batchSlots.Release(1)
	messages, end, err := s.log.decodeMessages(batches, s.checkpoint.position.NextOffset)
	if err != nil {
		return &stopError{offset: s.checkpoint.position.NextOffset, cause: err}
	}
	for isFirst := true; isFirst || len(messages) > 0; isFirst = false {
		storedCount, err := s.storeMessages(ctx, messages, end)
		if err != nil {
			return err
		}
		messages = messages[storedCount:]
	}
	return nil
}
