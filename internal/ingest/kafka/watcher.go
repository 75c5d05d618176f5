package kafka

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock"
)

// watchTopic keeps the catalog's list of partitions complete, whether or not they are assigned to any consumer.
// Its surveys also tell the sessions whether their leaders are current.
func (c *Consumer) watchTopic(ctx context.Context) {
	notifier := c.newErrorNotifier("topic " + c.Topic)
	for {
		loads, err := c.listTopicLoads(ctx)
		if err == nil {
			err = errors.Join(loads.endFormerTopics(ctx), loads.registerPartitions(ctx), loads.topic.getSilenceError())
		}
		notifier.notifyError(ctx, err)
		if clock.Sleep(ctx, metadataInterval) != nil {
			return
		}
	}
}

// endFormerTopics lists a gap in each partition of a deleted topic with the same name, whose last messages nobody can count.
func (l *topicLoads) endFormerTopics(ctx context.Context) error {
	if !l.topic.isIdentityConfirmed {
		return nil
	}
	for _, load := range l.current {
		if l.isOfTopic(load) || !l.isOfCluster(load) || load.Partition == nil || load.Partition.IsEnded {
			continue
		}
		update := client.PartitionUpdate{PartitionProgress: load.Partition.PartitionProgress}
		update.IsEnded, update.Gap = true, describeRecreation(update.NextOffset)
		if err := updateLoad(ctx, l.Cluster, l.Table, load, update, nil); err != nil {
			return err
		}
		l.Notify(load.Name + ": gap: " + update.Gap)
	}
	return nil
}

func describeRecreation(nextOffset uint64) string {
	return fmt.Sprintf("the topic was recreated, so its old messages from offset %d on are missing", nextOffset)
}

// registerPartitions creates the missing loads, so that the billing check shows a partition that nobody consumes.
func (l *topicLoads) registerPartitions(ctx context.Context) error {
	for _, partition := range slices.Sorted(maps.Keys(l.topic.leaders)) {
		found, err := l.findCheckpoint(partition)
		if err == nil && found.load.Digest == "" {
			err = found.storeCommit(ctx, commit{position: found.position})
		}
		if err != nil && !isConflict(err) {
			return err
		}
	}
	return nil
}
