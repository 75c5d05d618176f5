package loader

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/overlap"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

const (
	// firstRowTagPrefix begins the tag with head.firstRow.
	firstRowTagPrefix = "row:"
	// aliasTagPrefix begins the result of formatAliasTag.
	aliasTagPrefix = "alias-"
	// layoutTag marks the load of a file with logformat.Parser.HasLayout.
	layoutTag = "layout"
	// foreignTag marks a load whose last records come from a file outside its log. Rule 3 does not exempt it.
	foreignTag = "foreign"
)

func isFollowedLoad(load client.Load) bool { return load.IsFollowed || hasLegacyFollowTag(load) }

func isPipeLoad(load client.Load) bool { return load.Log == pipeLogLabel }

// getAttributes returns the attributes for a commit that stores records of the file.
func (f *fileLoad) getAttributes(state string) client.LoadAttributes {
	if f.object != nil {
		return f.object.getObjectAttributes(state)
	}
	provenance, tags := f.getProvenance()
	source := formatLabel(f.config.Source)
	if f.isShared(f.stored) {
		source = f.stored.Source
	}
	tags = append(tags, f.formatContentTag(), f.formatUnfollowedTag())
	if provenance.IsFollowed && !f.file.isPipe() {
		tags[len(tags)-1] = f.formatFileTag(provenance.FileID)
	}
	if f.config.Shard != "" && f.head.hasRow() {
		tags = append(tags, f.getOwnShardTag())
	}
	if f.end.LastHashes != nil {
		tags = append(tags, f.formatEndTag())
	}
	if f.head.hasLayout() {
		tags = append(tags, layoutTag)
	}
	if f.isPipeOpen {
		tags = append(tags, f.formatOpenPipeTag())
	}
	if f.head.hasRow() {
		tags = append(tags, f.head.firstRow.formatTag(firstRowTagPrefix), f.formatStartTag(), f.formatRowTag(fileRowTagPrefix))
	}
	// A follower of an earlier release may not have been upgraded yet, and its successor starts from these tags.
	tags = append(tags, slices.DeleteFunc(slices.Concat(f.stored.Tags, f.replaced.inheritedTags), func(tag string) bool {
		return !strings.HasPrefix(tag, aliasTagPrefix) && !isLegacyFollowTag(tag) && tag != loadtag.FormatNameTag(f.stored.Name)
	})...)
	tags = append(tags, formatExpiredTags(f.getExpiredTime())...)
	tags = append(tags, f.listPathTagsAfterCommit()...)
	tags = append(tags, f.listSkippedTags(source)...)
	slices.Sort(tags)
	return client.LoadAttributes{
		Source: source, State: state, Options: f.getOptionsAfterCommit().encode(), Tags: slices.Compact(tags), Replaces: f.replacedID, Provenance: provenance,
		IsLeased: f.isPipeOpen,
	}
}

// getProvenance returns the facts that rule 3 needs about the load once the file has extended it, and the tags that go with them.
func (f *fileLoad) getProvenance() (_ client.Provenance, tags []string) {
	stored := f.stored.Provenance
	provenance := client.Provenance{
		Log: f.log.getLabel(), FileID: f.file.id, Shard: f.config.Shard, Lineage: cmp.Or(stored.Lineage, f.lineage, f.stored.ID),
		IsFollowed:    f.log.start != nil || f.hasPassedSource(),
		HasRequestIDs: f.head.hasRequestIDs, Constants: f.getCommonConstants(),
	}
	if f.log.path == "" {
		provenance.Log = pipeLogLabel
	}
	switch isOwn := f.isOwnLoad(f.stored) || (f.follower != nil && f.hasFileIDOf(f.stored)); {
	case stored.Log == "":
	case !isOwn:
		provenance.Log, provenance.IsFollowed, provenance.Lineage, tags = stored.Log, false, "", []string{foreignTag}
	case f.isShared(f.stored) || (stored.IsFollowed && stored.Log != provenance.Log):
		// Two followers read one file under different paths or host names, and both must find the load once it is compressed.
		provenance.Log, tags = stored.Log, []string{f.formatAliasTag(provenance.Log)}
		fallthrough
	default:
		if f.file.path != f.log.path && stored.FileID != "" {
			provenance.FileID = stored.FileID // The ID remains that of the live file, which the proof of a rotation needs.
		}
	}
	return provenance, tags
}

// getCommonConstants returns the --set values that the stored records have too. A follower may have been restarted with others.
func (f *fileLoad) getCommonConstants() map[string]string {
	constants := overlap.DigestConstants(f.config.Options.ConstantByColumn)
	// An earlier release has recorded only one digest of all values.
	if f.stored.Offset == 0 || (f.stored.Log == "" && f.stored.Options != "" && !f.hasOtherConstants(f.stored)) {
		return constants
	}
	if maps.DeleteFunc(constants, func(column, constant string) bool { return f.stored.Constants[column] != constant }); len(constants) == 0 {
		return nil
	}
	return constants
}

// getFinalState returns the state after a pass that reached the end of the file. A line that is left
// for the next run is missing unless a follower reads the file. A replacement must complete to take effect.
func (f *fileLoad) getFinalState() string {
	if f.hasPartialRecord && !f.isFollowed && f.log.start == nil && !hasLegacyFollowTag(f.stored) && f.replacedID == "" {
		return client.LoadIncomplete
	}
	return client.LoadComplete
}

// completeLoad follows a pass that reached the end of the file. The last chunk has
// usually made its commit unnecessary, but there may have been no new chunk.
func (f *fileLoad) completeLoad(ctx context.Context, view inputView) error {
	if f.stored.Digest == "" {
		return nil
	}
	attributes, own := f.stored.LoadAttributes, f.getAttributes(f.stored.State)
	// A follower records that the load is its log's, because the live file may get no further line that would.
	if f.follower != nil && (!f.isOwnLoad(f.stored) || (f.file.path == f.log.path && (!f.stored.IsFollowed || f.stored.FileID != own.FileID))) {
		attributes.Provenance, attributes.Source, attributes.Tags = own.Provenance, own.Source, own.Tags
	}
	if attributes.IsLeased != f.isPipeOpen {
		attributes.Tags, attributes.IsLeased = own.Tags, own.IsLeased
	}
	attributes.State, attributes.Tags = f.getFinalState(), f.addCopyPathTags(attributes.Tags)
	if attributes = f.applyExpectation(attributes, newEmptyChunk(f.stored)); !equalAttributes(attributes, f.stored.LoadAttributes) {
		if _, err := f.commitChunk(ctx, newEmptyChunk(f.stored), attributes); err != nil {
			return err
		}
	}
	if f.stored.State != client.LoadComplete {
		return nil
	}
	return f.clearListedLoads(ctx, view, true)
}

// SetAttributes changes the attributes of load without storing a record. It is a conflict if the load has advanced.
func SetAttributes(ctx context.Context, cluster *client.Client, table string, load client.Load, attributes client.LoadAttributes) error {
	request := newLoadRequest(table, load, newEmptyChunk(load))
	request.Load.Attributes = &attributes
	_, err := cluster.WriteBatch(ctx, request)
	return err
}

func newEmptyChunk(load client.Load) *chunk {
	return &chunk{endOffset: load.Offset, endDigest: cmp.Or(load.Digest, newPrefix().encodeDigest()), body: batch.Encode(&batch.Batch{})}
}
