package kafka

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/batch"
)

// The ID of a partition's load is kafka-NAME-IDENTITY-PARTITION.GENERATION. NAME is a hash of the topic's name, and
// IDENTITY one of its ID. The generation counts the retractions, because the ID of a retracted load stays unusable.

const (
	clusterTagPrefix = "kafka-cluster:"
	// maxTextBytes is the catalog's limit on the description of a gap or an error.
	maxTextBytes = 1024
)

func hashText(parts ...string) string {
	return fmt.Sprintf("%.6x", sha256.Sum256(fmt.Appendf(nil, "%q", parts)))
}

// topicLoads has the loads of all topics that have had one name, in one table.
type topicLoads struct {
	*Consumer
	table              *destination
	topic              *topicSurvey
	current, retracted []client.Load
	// idPrefix begins the IDs of the loads of topic.
	idPrefix string
}

// listTopicLoads shares its result among the partitions that start together.
func (c *Consumer) listTopicLoads(ctx context.Context) (*topicLoads, error) {
	return c.listings.fetchResult(ctx)
}

// readTopicLoads reads the catalog before the broker, so that no load is of a later topic than the metadata.
func (c *Consumer) readTopicLoads(ctx context.Context) (loads *topicLoads, err error) {
	loads = &topicLoads{Consumer: c}
	// Each commit names this definition, so it fails if the loads are those of another table with the same name.
	if loads.table, err = c.fetchTable(ctx, c.Table); err != nil {
		return nil, err
	}
	namePrefix := "kafka-" + hashText(c.Topic) + "-"
	if loads.current, err = c.Cluster.ListLoads(ctx, c.Table, namePrefix); err != nil {
		return nil, err
	}
	if loads.retracted, err = c.Cluster.ListRetractedLoads(ctx, c.Table, namePrefix); err != nil {
		return nil, err
	}
	if loads.topic, err = c.brokers.surveyTopic(ctx); err != nil {
		return nil, err
	}
	// A topic gets its ID when its brokers are upgraded. It keeps the loads that it had without one.
	loads.idPrefix = namePrefix + hashText(loads.topic.clusterID) + "-"
	switch all := slices.Concat(loads.current, loads.retracted); {
	case slices.ContainsFunc(all, loads.isOfTopic):
	case loads.topic.hasID():
		loads.idPrefix = fmt.Sprintf("%s%s-", namePrefix, hashText(string(loads.topic.id[:])))
	case slices.ContainsFunc(all, loads.isOfCluster):
		return nil, fmt.Errorf("the broker reports no ID for topic %q, which has been consumed with one", c.Topic)
	}
	return loads, nil
}

// getAcquiredTopicID returns the position.TopicID of the topic's loads.
func (l *topicLoads) getAcquiredTopicID() string {
	if id := hashText(string(l.topic.id[:])); l.topic.hasID() && !strings.HasSuffix(l.idPrefix, "-"+id+"-") {
		return id
	}
	return ""
}

func (l *topicLoads) isOfTopic(load client.Load) bool { return strings.HasPrefix(load.ID, l.idPrefix) }

func (l *topicLoads) isOfCluster(load client.Load) bool {
	return slices.Contains(load.Tags, clusterTagPrefix+l.topic.clusterID)
}

// checkpoint is a partition's load as its consumer has last read or committed it.
type checkpoint struct {
	cluster      *client.Client
	table, shard string
	// definition, unless empty, makes a commit a conflict if the table has changed.
	definition string
	// load has no digest if it is not in the catalog yet.
	load     client.Load
	position position
	// attributes is sent with the next commit, unless it is nil.
	attributes *client.LoadAttributes
	// absentTags keeps a partition from having two loads, should a restore bring back one that was retracted.
	absentTags []string
}

// findLatestLoad returns the one of loads with the highest generation after idPrefix, which is 0 if there is none.
func findLatestLoad(loads []client.Load, idPrefix string) (latest client.Load, generation int) {
	for _, load := range loads {
		suffix, hasPrefix := strings.CutPrefix(load.ID, idPrefix)
		if number, err := strconv.Atoi(suffix); hasPrefix && err == nil && number > generation {
			latest, generation = load, number
		}
	}
	return latest, generation
}

// findCheckpoint returns the partition's current load, or the one that its first commit will create.
func (l *topicLoads) findCheckpoint(partition int32) (*checkpoint, error) {
	idPrefix := fmt.Sprintf("%s%d.", l.idPrefix, partition)
	found := &checkpoint{cluster: l.Cluster, table: l.Table, shard: l.Shard, definition: l.table.definition, absentTags: []string{idPrefix}}
	found.load, _ = findLatestLoad(l.current, idPrefix)
	digest := found.load.Digest
	if found.load.ID == "" {
		retracted, generation := findLatestLoad(l.retracted, idPrefix)
		found.load = client.Load{ID: idPrefix + strconv.Itoa(generation+1), Name: l.formatLoadName(partition)}
		if !l.RereadsRetracted {
			digest = retracted.Digest
		}
	}
	if found.load.Source != l.Source {
		tags := []string{client.PartitionTag, clusterTagPrefix + l.topic.clusterID, idPrefix}
		found.attributes = &client.LoadAttributes{Source: l.Source, State: client.LoadIncomplete, Tags: tags}
	}
	return found, found.decodePosition(digest)
}

func (c *Consumer) formatLoadName(partition int32) string {
	return fmt.Sprintf("kafka:%s/%d", c.Topic, partition)
}

func (c *checkpoint) decodePosition(digest string) error {
	if digest == "" {
		return nil
	}
	if err := json.Unmarshal([]byte(digest), &c.position); err != nil {
		return fmt.Errorf("decode the position of load %s: %w", c.load.ID, err)
	}
	return nil
}

// commit is the change of a checkpoint by one batch.
type commit struct {
	position position
	update   client.PartitionUpdate
	// body is an encoded batch, or nil for one without records.
	body []byte
	// rejectsBatch is the ID of the hidden rejects of body, or empty.
	rejectsBatch string
}

// storeCommit is a conflict unless the load is still at the checkpoint.
func (c *checkpoint) storeCommit(ctx context.Context, next commit) error {
	next.update.NextOffset = uint64(next.position.NextOffset)
	next.update.Error, next.update.Gap = truncateText(next.update.Error), truncateText(next.update.Gap)
	loadRange := &client.LoadRange{
		ID: c.load.ID, Name: c.load.Name, StartOffset: c.load.Offset, StartDigest: c.load.Digest, EndOffset: c.load.Offset, EndDigest: next.position.encode(),
		Attributes: c.attributes, Rejects: next.rejectsBatch, Partition: &next.update,
	}
	// The offset of a load increases with each change of the position, whereas that of the log may stay or decrease.
	if next.update.Gap != "" || (loadRange.EndDigest != c.load.Digest && loadRange.EndDigest != new(position).encode()) {
		loadRange.EndOffset = max(c.load.Offset+1, next.update.NextOffset)
	}
	if c.load.Offset == 0 {
		loadRange.AbsentTags = c.absentTags
	}
	if next.body == nil {
		next.body = batch.Encode(&batch.Batch{})
	}
	_, err := c.cluster.WriteBatch(ctx, client.BatchRequest{
		Table: c.table, Shard: c.shard, ContentType: client.ContentTypeBatch, Body: next.body, Definition: c.definition, Load: loadRange,
	})
	if err == nil {
		c.load.Offset, c.load.Digest, c.position, c.attributes = loadRange.EndOffset, loadRange.EndDigest, next.position, nil
	}
	return err
}

func truncateText(text string) string {
	text = strings.ToValidUTF8(text, "?")
	return strings.ToValidUTF8(text[:min(len(text), maxTextBytes)], "")
}

// updateLoad commits update without moving the partition. attributes may be nil.
func updateLoad(ctx context.Context, cluster *client.Client, table string, load client.Load, update client.PartitionUpdate, attributes *client.LoadAttributes) error {
	stored := &checkpoint{cluster: cluster, table: table, load: load, attributes: attributes}
	if err := stored.decodePosition(load.Digest); err != nil {
		return err
	}
	return stored.storeCommit(ctx, commit{position: stored.position, update: update})
}

// AcceptLoad removes the gaps of a partition's load. Without gaps, it marks the partition
// as ended, until a consumer reports on it again. It is a conflict if the load has advanced.
func AcceptLoad(ctx context.Context, cluster *client.Client, table string, load client.Load) error {
	update := client.PartitionUpdate{PartitionProgress: load.Partition.PartitionProgress, AcceptsGaps: true}
	update.IsEnded = update.IsEnded || load.Partition.GapCount == 0
	load.State = client.LoadComplete // The worker writes such a range to its audit log.
	return updateLoad(ctx, cluster, table, load, update, &load.LoadAttributes)
}
