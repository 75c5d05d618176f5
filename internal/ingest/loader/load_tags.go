package loader

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
)

// formatIntactTag returns the tag of an open load whose log the follower with followTag has seen intact until its rotation.
func formatIntactTag(followTag string) string {
	return "intact-" + strings.TrimPrefix(followTag, followTagPrefix)
}

// setTag returns a copy of tags that has tag exactly if isPresent is set.
func setTag(tags []string, tag string, isPresent bool) []string {
	if tags = slices.DeleteFunc(slices.Clone(tags), func(other string) bool { return other == tag }); isPresent {
		return append(tags, tag)
	}
	return tags
}

// updateTags replaces the catalog's tags of the load id with the result of computeTags. It does nothing if the load is no longer open.
func (f *follower) updateTags(ctx context.Context, id string, computeTags func(client.Load) []string) error {
	load, err := f.findLoad(ctx, f.config.Table, id)
	attributes := load.LoadAttributes
	if attributes.Tags = computeTags(load); err != nil || !slices.Contains(load.Tags, f.tag) || slices.Equal(attributes.Tags, load.Tags) {
		return err
	}
	return SetAttributes(ctx, f.config.Cluster, f.config.Table, load, attributes)
}

// storeIntactTags lets a restart trust the short copies that this follower does. After a conflict, the next poll tries again.
func (f *follower) storeIntactTags(ctx context.Context, liveID string) error {
	tag := formatIntactTag(f.tag)
	for _, id := range slices.Sorted(maps.Keys(f.openLoads)) {
		open := f.openLoads[id]
		isIntact := id != liveID && !open.isTailUnverified
		if isIntact == slices.Contains(open.stored.Tags, tag) {
			continue
		}
		if err := f.updateTags(ctx, id, func(load client.Load) []string { return setTag(load.Tags, tag, isIntact) }); isConflict(err) {
			continue
		} else if err != nil {
			return err
		}
		open.stored.Tags = setTag(open.stored.Tags, tag, isIntact)
		for _, file := range f.files {
			if file.stored.ID == id {
				file.stored.Tags = setTag(file.stored.Tags, tag, isIntact)
			}
		}
	}
	return nil
}
