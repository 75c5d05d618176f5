package loader

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

// A source stores equal content once, under whatever key, compression or ETag. The load of an object has a tag with a digest of its
// text from its first commit on, and that commit requires that no other load has the tag.

// identifyContent sets o.contentTag and the condition of the first commit. It fails for a corrupt archive, and for a copy of another load.
func (o *objectLoad) identifyContent(ctx context.Context, view inputView) (err error) {
	text := o.head.firstRow // It covers all of a Parquet file.
	if o.head.parser != nil {
		if text, err = o.file.hashText(view, math.MaxUint64); err != nil {
			return err
		}
	}
	o.contentTag = loadtag.ObjectContentTagPrefix + computeHash(fmt.Appendf(nil, "%q %s %s", o.config.Source, text.Hash, o.head.partition))
	if o.stored.Offset > 0 || o.config.OnConflict == LoadAsNew {
		return nil
	}
	source, firstRowTag := formatLabel(o.config.Source), o.head.firstRow.formatTag(firstRowTagPrefix)
	loads, err := o.config.Cluster.FindLoads(ctx, o.config.Table, []string{o.contentTag, loadtag.FormatObjectDigestTag(source, text.Hash), firstRowTag})
	if err != nil {
		return err
	}
	loads = slices.DeleteFunc(loads, func(load client.Load) bool { return load.Offset == 0 || load.Source != source })
	if !slices.ContainsFunc(loads, o.hasContentTag) { // An earlier version of this key may have it.
		o.absentTags = append(o.absentTags, o.contentTag)
	}
	original, err := o.findOriginal(view, loads)
	if err != nil || original.ID == "" {
		return err
	}
	return newRefusal("the object has the content of load %s (%s). If it is a copy, run loads --accept for it; "+
		"if it has other requests, pass --as-new, or load it with its own --source", original.ID, original.Name)
}

func (o *objectLoad) hasContentTag(load client.Load) bool {
	return slices.Contains(load.Tags, o.contentTag)
}

// findOriginal returns the one of loads that has the content of the object under another key or as a file, or the zero Load.
func (o *objectLoad) findOriginal(view inputView, loads []client.Load) (client.Load, error) {
	var fileLoads []client.Load
	for _, load := range loads {
		switch {
		case GetKeyID(load.ID) == o.keyID || (!o.hasContentTag(load) && o.head.differsInPartition(load)):
		case load.Feed != "":
			return load, nil
		default:
			fileLoads = append(fileLoads, load)
		}
	}
	found, err := o.matchView(view, fileLoads)
	return found.load, err
}
