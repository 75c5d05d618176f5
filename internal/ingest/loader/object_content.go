package loader

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/overlap"
	"github.com/shardstat/shardstat/internal/model/loadtag"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// A source stores equal content once, under whatever key, compression, line terminator or ETag. The load of an object has a tag with a digest of its
// lines, up to the end of the last record, from its first commit on. That commit requires that no other load has the tag.

const byteOrderMark = "\ufeff"

// ErrCopiedObject means that another key or a file has stored the records of an object.
var ErrCopiedObject = errors.New("the object has the content")

// identifyContent sets o.contentTag, o.listedLoads and the condition of the first commit. It fails for a corrupt archive, and for a copy of another load.
func (o *objectLoad) identifyContent(ctx context.Context, view inputView) error {
	textHashes, lineHash, err := o.hashRecords(view)
	if err != nil {
		return err
	}
	o.contentTag = o.formatObjectContentTag(o.config.Source, lineHash)
	missingTableTags := o.file.listMissingTableTags(view)
	if o.stored.Offset > 0 || o.config.OnConflict == LoadAsNew {
		o.listedLoads, err = o.config.Cluster.FindLoads(ctx, o.config.Table, missingTableTags)
		return err
	}
	var sources, contentTags, digestTags []string
	for _, source := range o.listSourceSpellings() {
		sources = append(sources, formatLabel(source))
		contentTags = append(contentTags, o.formatObjectContentTag(source, lineHash))
		for _, textHash := range textHashes {
			digestTags = append(digestTags, loadtag.FormatObjectDigestTag(formatLabel(source), textHash))
		}
	}
	fileRowTag := o.formatRowTag(fileRowTagPrefix)
	tags := slices.Concat(contentTags, digestTags, o.head.listFirstRowTags(), o.listFirstRecordTags(), []string{fileRowTag}, missingTableTags)
	loads, err := o.config.Cluster.FindLoads(ctx, o.config.Table, tags)
	if err != nil {
		return err
	}
	o.listedLoads = slices.DeleteFunc(slices.Clone(loads), func(load client.Load) bool { return !hasAnyTag(load, missingTableTags) })
	for _, tag := range slices.Concat(contentTags, []string{fileRowTag}) {
		if !hasStoredLoadWithTag(loads, tag) { // An earlier version of this key may have a content tag.
			o.absentTags = append(o.absentTags, tag)
		}
	}
	loads = slices.DeleteFunc(loads, func(load client.Load) bool { return load.Offset == 0 || !slices.Contains(sources, load.Source) })
	original, err := o.findOriginal(ctx, view, loads, contentTags)
	if err != nil {
		return err
	}
	if original.ID == "" {
		if err := o.checkNoRetractedOriginal(ctx, contentTags, digestTags); err != nil {
			return err
		}
		return o.checkOriginalNotCorrected(ctx, view, sources)
	}
	if original.Feed == "" && loadtag.GetTextHash(original.Digest) != textHashes[0] && o.extendsLoad(view, original) {
		return newRefusal("the object begins with the content of load %s (%s), and has further records. Download it and ingest it as a file, "+
			"which stores only those, and then run loads --accept for the object; or retract that load", original.ID, original.Name)
	}
	o.originalID = original.ID
	return newRefusal("%w of load %s (%s). If it is a copy, run loads --accept for it; "+
		"if it has other requests, pass --as-new, or load it with its own --source", ErrCopiedObject, original.ID, original.Name)
}

func (o *objectLoad) formatObjectContentTag(source, lineHash string) string {
	return loadtag.ObjectContentTagPrefix + computeHash(fmt.Appendf(nil, "%q %s %s", source, lineHash, o.head.partition))
}

// listSourceSpellings returns the names of the source. The default is the URL of the prefix, whose final slash is optional.
func (o *objectLoad) listSourceSpellings() []string {
	if !o.config.IsSourceDefault {
		return []string{o.config.Source}
	}
	url := strings.TrimSuffix(o.config.Source, "/")
	return []string{url, url + "/"}
}

// checkOriginalNotCorrected refuses a listed copy whose original has been replaced by a load of one of sources that may be a correction of it.
// The key remains a copy in its later versions, until one of them is loaded.
func (o *objectLoad) checkOriginalNotCorrected(ctx context.Context, view inputView, sources []string) error {
	for _, attempt := range o.loads {
		isSuperseded := o.visible.ID != "" && !o.version.isVersionOf(attempt)
		if isSuperseded || loadtag.FindOriginalID(attempt.Tags) == "" {
			continue
		}
		current, err := o.findLoad(ctx, o.config.Table, attempt.ID) // The swap may have followed fetchLoads.
		if err != nil {
			return err
		}
		originalID := loadtag.FindOriginalID(current.Tags)
		if originalID == "" {
			continue
		}
		replacement, err := o.findLoad(ctx, o.config.Table, originalID)
		if err != nil {
			return err
		}
		if replacement.Records == 0 || !slices.Contains(sources, replacement.Source) {
			continue
		}
		scan := o.newScan(o.file, view, &o.head, scanRange{skipsBadRecords: true})
		isVersion, err := overlap.MayBeVersionOf(ctx, o.config.Cluster, o.table.Table, replacement, scan)
		if err != nil {
			return err
		}
		if isVersion {
			o.originalID = replacement.ID
			return newRefusal("%w or the key of a copy of load %s (%s), or of a load that it has replaced, and shares rows or times with that load. "+
				"If that load is its correction, run loads --accept for the object; if the object corrects that load, upload it under that load's key "+
				"and pass --replace; if it has other requests, pass --as-new", ErrCopiedObject, replacement.ID, replacement.Name)
		}
	}
	return nil
}

// hashRecords returns the hash in the digest that the load will end with, which is all that release 0.4.0 has recorded of an object's content.
// In a table of such a release, the hashes of the text's variants follow it. lineHash omits a byte-order mark, and does not depend on the line terminators.
func (o *objectLoad) hashRecords(view inputView) (textHashes []string, lineHash string, _ error) {
	if o.head.parser == nil {
		return []string{o.head.firstRow.Hash}, o.head.firstRow.Hash, nil // It covers all of a Parquet file.
	}
	var digest string
	source := newTextSource(o.file, &o.head, defaultChunkBytes, newPrefix())
	source.lines = &lineHasher{}
	if o.table.ID < schema.MinRandomTableID {
		source.lines.variants = newVariantHasher(o.head.parser.EndsLinesWithCR())
	}
	source.lines.addText(bytes.TrimPrefix(o.head.data[:o.head.parser.GetHeaderLength()], []byte(byteOrderMark)))
	err := source.readChunks(view, func(next *chunk) error {
		next.computeDigest()
		digest = next.endDigest
		return nil
	})
	if isBadInput(err) { // The pass that stores the records reports it, after those that precede it.
		err = o.file.verifyChecksum(view)
	}
	textHashes = []string{loadtag.GetTextHash(digest)}
	if source.lines.variants != nil {
		textHashes = append(textHashes, source.lines.variants.listTextHashes()...)
	}
	return textHashes, source.lines.getSum(), err
}

func hasAnyTag(load client.Load, tags []string) bool {
	return slices.ContainsFunc(tags, func(tag string) bool { return slices.Contains(load.Tags, tag) })
}

// mayBeCopyOf reports whether load has another key than the object, and its partition. Each of contentTags covers the partition.
func (o *objectLoad) mayBeCopyOf(load client.Load, contentTags []string) bool {
	return GetKeyID(load.ID) != o.keyID && (hasAnyTag(load, contentTags) || !o.head.differsInPartition(load))
}

// findOriginal returns the one of loads that has the content of the object under another key, or the zero Load.
// The load of a file may also be shorter or longer. It refuses an object that may have both stored and skipped text of a load.
func (o *objectLoad) findOriginal(ctx context.Context, view inputView, loads []client.Load, contentTags []string) (client.Load, error) {
	var fileLoads []client.Load
	for _, load := range loads {
		switch {
		case !o.mayBeCopyOf(load, contentTags) || o.file.precedesStoredText(view, load):
		case load.Feed != "":
			return load, nil
		case o.file.reachesSkippedText(view, load): // The load lacks rows of a copy, so only the first row identifies one.
			return client.Load{}, newRefusal("%w. If the object only has the first row of that pipe, pass --as-new", newSkippedTextRefusal(load))
		default:
			fileLoads = append(fileLoads, load)
		}
	}
	found, err := o.findContinuedLoad(ctx, view, fileLoads, false)
	if err != nil || found.load.ID != "" || !o.head.hasRow() {
		return found.load, err
	}
	// A file's load has only a digest of its bytes, so the rows are compared in case the line terminators differ.
	var extensionErr error
	for _, load := range fileLoads {
		scan := o.newScan(o.file, view, &o.head, scanRange{skipsBadRecords: true, endsAtBadContent: true})
		isSubset, isSuperset, err := overlap.CompareRows(ctx, o.config.Cluster, o.table.Table, load, scan)
		if err != nil || isSubset {
			return load, err
		}
		if isSuperset {
			extensionErr = newRefusal("the object has the first row and every other row of load %s (%s), and further records. "+
				"If it is a longer copy, retract that load; if it has other requests, pass --as-new", load.ID, load.Name)
		}
	}
	return client.Load{}, extensionErr
}

// listFirstRecordTags returns the tag of the files whose first record is the object's first row, even if their loads have rejected it.
func (o *objectLoad) listFirstRecordTags() []string {
	if o.head.parser == nil || o.head.hasBanner { // Every file of a log may begin with one banner.
		return nil
	}
	return []string{o.formatContentTag()}
}

// listFirstRowTags returns the tags of the files that begin with the first row of h, with LF, CRLF or CR and with or without a byte-order mark.
// The load of such a file may have rejected that row, and then has the tag of the next record.
func (h *head) listFirstRowTags() []string {
	tags := []string{h.firstRow.formatTag(firstRowTagPrefix)}
	if h.firstRowText == nil {
		return tags
	}
	text := strings.ReplaceAll(strings.TrimPrefix(string(h.firstRowText), byteOrderMark), "\r\n", "\n")
	if h.parser.EndsLinesWithCR() {
		text = strings.ReplaceAll(text, "\r", "\n")
	}
	texts := []string{text}
	if h.nextRecord != nil {
		texts = append(texts, text+"\n"+string(h.nextRecord))
	}
	for _, text := range texts {
		for _, lines := range []string{text, strings.ReplaceAll(text, "\n", "\r\n"), strings.ReplaceAll(text, "\n", "\r")} {
			for _, prefix := range []string{"", byteOrderMark} {
				tags = append(tags, newTextPrefix([]byte(prefix+lines)).formatTag(firstRowTagPrefix))
			}
		}
	}
	slices.Sort(tags)
	return slices.Compact(tags)
}
