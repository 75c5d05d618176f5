package loader

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

// A source stores equal content once, under whatever key, compression or ETag. The load of an object has a tag with a digest of its
// text, up to the end of the last record, from its first commit on. That commit requires that no other load has the tag.

// ErrCopiedObject means that another key or a file has stored the records of an object.
var ErrCopiedObject = errors.New("the object has the content")

// identifyContent sets o.contentTag and the condition of the first commit. It fails for a corrupt archive, and for a copy of another load.
func (o *objectLoad) identifyContent(ctx context.Context, view inputView) error {
	textHash, err := o.hashRecords(view)
	if err != nil {
		return err
	}
	o.contentTag = loadtag.ObjectContentTagPrefix + computeHash(fmt.Appendf(nil, "%q %s %s", o.config.Source, textHash, o.head.partition))
	if o.stored.Offset > 0 || o.config.OnConflict == LoadAsNew {
		return nil
	}
	source, firstRowTag, fileRowTag := formatLabel(o.config.Source), o.head.firstRow.formatTag(firstRowTagPrefix), o.formatRowTag(fileRowTagPrefix)
	loads, err := o.config.Cluster.FindLoads(ctx, o.config.Table, []string{o.contentTag, loadtag.FormatObjectDigestTag(source, textHash), firstRowTag, fileRowTag})
	if err != nil {
		return err
	}
	if !hasStoredLoadWithTag(loads, fileRowTag) {
		o.absentTags = append(o.absentTags, fileRowTag)
	}
	loads = slices.DeleteFunc(loads, func(load client.Load) bool { return load.Offset == 0 || load.Source != source })
	if !slices.ContainsFunc(loads, o.hasContentTag) { // An earlier version of this key may have it.
		o.absentTags = append(o.absentTags, o.contentTag)
	}
	original, err := o.findOriginal(ctx, view, loads)
	if err != nil || original.ID == "" {
		return err
	}
	if original.Feed == "" && loadtag.GetTextHash(original.Digest) != textHash && o.extendsLoad(view, original) {
		return newRefusal("the object begins with the content of load %s (%s), and has further records. Download it and ingest it as a file, "+
			"which stores only those, and then run loads --accept for the object; or retract that load", original.ID, original.Name)
	}
	o.originalID = original.ID
	return newRefusal("%w of load %s (%s). If it is a copy, run loads --accept for it; "+
		"if it has other requests, pass --as-new, or load it with its own --source", ErrCopiedObject, original.ID, original.Name)
}

// hashRecords returns the hash in the digest that the load will end with, which is all that release 0.4.0 has recorded of an object's content.
func (o *objectLoad) hashRecords(view inputView) (string, error) {
	if o.head.parser == nil {
		return o.head.firstRow.Hash, nil // It covers all of a Parquet file.
	}
	var digest string
	err := newTextSource(o.file, &o.head, defaultChunkBytes, newPrefix()).readChunks(view, func(next *chunk) error {
		next.computeDigest()
		digest = next.endDigest
		return nil
	})
	if isBadInput(err) { // The pass that stores the records reports it, after those that precede it.
		err = o.file.verifyChecksum(view)
	}
	return loadtag.GetTextHash(digest), err
}

func (o *objectLoad) hasContentTag(load client.Load) bool {
	return slices.Contains(load.Tags, o.contentTag)
}

// findOriginal returns the one of loads that has the content of the object under another key, or the zero Load.
// The load of a file may also be shorter or longer.
func (o *objectLoad) findOriginal(ctx context.Context, view inputView, loads []client.Load) (client.Load, error) {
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
	found, err := o.findContinuedLoad(ctx, view, fileLoads, false)
	return found.load, err
}
