package loader

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

// followTagPrefix begins the tag of a load whose end a follower has not seen yet. The rest identifies the followed path.
const followTagPrefix = "follow-"

// previousTagPrefix begins the tag that takes the place of a follow tag while the file may get late lines.
const previousTagPrefix = "previous-"

func isFollowTag(tag string) bool { return strings.HasPrefix(tag, followTagPrefix) }

func hasFollowTag(tags []string) bool { return slices.ContainsFunc(tags, isFollowTag) }

// getAttributes returns the attributes for the next commit. Only its own follower removes a follow tag, so all are kept.
func (f *fileLoad) getAttributes(state string, addsFollowTag bool) client.LoadAttributes {
	tags := slices.Concat(f.anchors.tags, []string{f.anchors.contentTag}, f.sample.listTags(), f.head.banner.firstRowTags, f.listInodeTags())
	tags = slices.Concat(tags, f.sample.boundaries.listTags(), f.listLastRowTags(), formatExpiredTags(f.getExpiredTime()))
	followTags := slices.Concat(f.stored.Tags, f.replacedTags)
	if addsFollowTag && !f.head.banner.isWholeFile { // Every file of the log may extend a load without a row.
		followTags = append(followTags, f.followTag)
	}
	followTags = slices.DeleteFunc(followTags, func(tag string) bool { return !isFollowTag(tag) })
	slices.Sort(followTags)
	tags = append(tags, slices.Compact(followTags)...)
	if intactTag := formatIntactTag(f.followTag); !f.isLive && slices.Contains(f.stored.Tags, intactTag) {
		tags = append(tags, intactTag)
	}
	if nameTag := loadtag.FormatNameTag(f.stored.Name); slices.Contains(f.stored.Tags, nameTag) {
		tags = append(tags, nameTag) // A follower of that path may not have been restarted yet.
	}
	return client.LoadAttributes{
		Source: formatLabel(f.config.Source), State: state, Options: f.getOptionsAfterCommit().encode(), Tags: tags, Replaces: f.replacedID,
		Sample: f.encodeSample(),
	}
}

// encodeSample returns "" until a followed file is finished, because its sample would
// change with most commits, and each change crosses the coordinators' links. The catalog counts the records.
func (f *fileLoad) encodeSample() string {
	if f.isFollowed && f.head.parser != nil && (!f.sampledView.isFinal || f.head.banner.isWholeFile) {
		return ""
	}
	return f.sample.set.encode(0)
}

// getFinalState returns the state after a pass that reached the end of the file. A line that is left
// for the next run is missing unless a follower reads the file. A replacement must complete to take effect.
func (f *fileLoad) getFinalState() string {
	if f.hasPartialRecord && !f.isFollowed && !hasFollowTag(f.stored.Tags) && f.replacedID == "" {
		return client.LoadIncomplete
	}
	return client.LoadComplete
}

// completeLoad follows a pass that reached the end of the file. The last chunk
// has usually made its commit unnecessary, but there may have been no new chunk.
func (f *fileLoad) completeLoad(ctx context.Context) error {
	// Another follower would overwrite a tag that is added without advancing the load. This one keeps its mark or its previous load instead.
	addsFollowTag := f.isLive && !f.head.banner.isWholeFile && (slices.Contains(f.stored.Tags, f.followTag) || !hasFollowTag(f.stored.Tags))
	lacksTag := addsFollowTag && slices.ContainsFunc(append(f.listInodeTags(), f.followTag), func(tag string) bool { return !slices.Contains(f.stored.Tags, tag) })
	// An earlier release or a follower has stored the load.
	lacksSample := len(f.sample.listTags()) > 0 && (!hasSample(f.stored) || (f.stored.Sample == "" && f.encodeSample() != ""))
	if state := f.getFinalState(); f.stored.Digest != "" && (f.stored.State != state || lacksTag || lacksSample) {
		return f.setAttributes(ctx, f.getAttributes(state, addsFollowTag))
	}
	return f.dismissFailedAttempts(ctx)
}

// dismissFailedAttempts follows a commit of this load, which now stands for the file in the check before billing.
func (f *fileLoad) dismissFailedAttempts(ctx context.Context) error {
	for _, attempt := range f.failedAttempts {
		if err := SetAttributes(ctx, f.config.Cluster, f.config.Table, attempt, client.LoadAttributes{}); err != nil && !isConflict(err) {
			return err
		}
	}
	f.failedAttempts = nil
	return nil
}

func (f *fileLoad) setAttributes(ctx context.Context, attributes client.LoadAttributes) error {
	if f.stored.Offset > 0 {
		attributes.Options = f.stored.Options // No record is parsed with this run's options.
	}
	_, err := f.commitChunk(ctx, newEmptyChunk(f.stored), attributes)
	return err
}

// SetAttributes changes the attributes of load without storing a record. It is a conflict if the load has advanced.
func SetAttributes(ctx context.Context, cluster Cluster, table string, load client.Load, attributes client.LoadAttributes) error {
	empty := newEmptyChunk(load)
	request := newLoadRequest(table, load, empty, empty.body)
	request.Load.Attributes = &attributes
	_, err := cluster.WriteBatch(ctx, request)
	return err
}

func newEmptyChunk(load client.Load) *chunk {
	return &chunk{endOffset: load.Offset, endDigest: cmp.Or(load.Digest, newPrefix().encodeDigest()), body: batch.Encode(&batch.Batch{})}
}
