package loader

import (
	"bufio"
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// A file of which nothing is stored stays listed until a correction is loaded. The next file of its path is none, so the failed
// attempt records what a correction keeps even if its first record differs: a part of the content, and the times of the records.

// contentPart selects the beginning or the end of a file's text, or of its bytes before decoding.
type contentPart struct {
	tagPrefix     string
	isRaw, isTail bool
}

var (
	textHead = contentPart{tagPrefix: "text-head:"}
	textTail = contentPart{tagPrefix: "text-tail:", isTail: true}
	rawHead  = contentPart{tagPrefix: "raw-head:", isRaw: true}
	rawTail  = contentPart{tagPrefix: "raw-tail:", isRaw: true, isTail: true}
)

// hashPart returns the length bytes of part, or fewer if the file is shorter or unreadable.
func (in *input) hashPart(view inputView, part contentPart, length uint64) textPrefix {
	var offset uint64
	if part.isTail {
		offset = max(length, in.measureContent(view, part)) - length
	}
	if part.isRaw {
		hashed, _ := hashContent(io.NewSectionReader(in.file, int64(offset), view.size-int64(offset)), length)
		return hashed
	}
	hashed, _ := in.hashTextFrom(view, offset, length)
	return hashed
}

func (in *input) measureContent(view inputView, part contentPart) uint64 {
	if part.isRaw {
		return uint64(view.size)
	}
	readable, _ := in.hashText(view, math.MaxUint64)
	return readable.Length
}

// measureSecondHalf returns the length of the lines that begin after the middle of the text, which has textLength bytes.
func (in *input) measureSecondHalf(view inputView, textLength uint64) uint64 {
	view.start, _ = in.findContentStart(view) // A read error recurs below.
	content, err := in.openText(view, textLength/2)
	if err != nil {
		return 0
	}
	defer content.Close()
	length := textLength - textLength/2
	for reader := bufio.NewReader(io.LimitReader(content, int64(length))); ; {
		skipped, err := reader.ReadSlice('\n')
		if length -= uint64(len(skipped)); !errors.Is(err, bufio.ErrBufferFull) {
			return length
		}
	}
}

// listContentTags returns the parts of a failed file of which a correction has at least one. Other options need no edit, and
// a bad beginning leaves the second half. A truncation or a damaged block leaves one half of an undecodable file's bytes.
func (in *input) listContentTags(view inputView, isUndecodable bool) (tags []string) {
	addTag := func(part contentPart, hashed textPrefix) {
		if hashed.Length > 0 {
			tags = append(tags, hashed.formatTag(part.tagPrefix))
		}
	}
	readable, _ := in.hashText(view, math.MaxUint64)
	addTag(textHead, readable)
	if !isUndecodable {
		addTag(textTail, in.hashPart(view, textTail, in.measureSecondHalf(view, readable.Length)))
		return tags
	}
	addTag(rawHead, in.hashPart(view, rawHead, uint64(view.size+1)/2))
	addTag(rawTail, in.hashPart(view, rawTail, uint64(view.size+1)/2))
	return tags
}

// hasContentPart reports whether the file has one of the given parts that listContentTags has recorded in listed.
func (in *input) hasContentPart(view inputView, listed client.Load, parts ...contentPart) bool {
	return slices.ContainsFunc(parts, func(part contentPart) bool {
		expected := findTextPrefix(listed.Tags, part.tagPrefix)
		return expected.Length > 0 && in.hashPart(view, part, expected.Length) == expected
	})
}

// formatFirstLineTag returns the tag by which a file that begins with text finds its failed attempt under another name.
func (l *Loader) formatFirstLineTag(text []byte) string {
	text = text[:min(len(text), guardBytes)]
	if end := slices.IndexFunc(text, func(character byte) bool { return character == '\r' || character == '\n' }); end >= 0 {
		text = text[:end]
	}
	return "line-" + l.hashWithSource(text)
}

// maybeListUnidentifiedFile lists the file as incomplete if its content has made identify fail with err.
func (f *fileLoad) maybeListUnidentifiedFile(ctx context.Context, view inputView, err error) error {
	// A follower skips an undecodable file until it is finished, and lists it then.
	mayBeUnfinished := (isUndecodable(err) || logformat.IsProvisionalError(err)) && f.isFollowed && !view.isLastPass()
	isSkipped := f.isOmitted || mayBeUnfinished || (isUndecodable(err) && f.follower != nil)
	isBadEncoding := isUndecodable(err) || errors.Is(err, errCompressedParquet) || errors.Is(err, ErrEmptyArchive)
	lacksTable := f.file.isMissingTableFailure(view, err)
	if isSkipped || !isBadEncoding && !isBadInput(err) && !lacksTable {
		return nil
	}
	failed := gap{fingerprint: f.computeFingerprint([]byte(f.formatNameTag())), path: f.file.name}
	failed.tags = append(f.file.listContentTags(view, isUndecodable(err)), f.formatNameTag())
	if errors.Is(err, ErrEmptyArchive) {
		failed.tags = append(failed.tags, emptyArchiveTag)
	}
	if firstLine := f.file.readFirstBytes(view); len(firstLine) > 0 {
		failed.tags = append(failed.tags, f.formatFirstLineTag(firstLine))
		if err := f.maybeCreateTable(ctx, firstLine); err != nil {
			return err
		}
	}
	if expected := f.measureRecords(ctx, view); expected != (expectation{}) {
		failed.tags = append(failed.tags, expected.formatTag())
	}
	isSameFile := func(load client.Load) bool { return f.file.hasContentPart(view, load, textHead) }
	if lacksTable {
		failed.tags = append(failed.tags, f.file.listMissingTableTags(view)...)
	}
	if err := f.listFailedFile(ctx, failed, isSameFile); err != nil || lacksTable {
		return err
	}
	return f.clearMissingTableFailures(ctx, view)
}

// maybeCreateTable creates a missing table if text begins an access log, so that its file can be listed.
func (f *fileLoad) maybeCreateTable(ctx context.Context, text []byte) error {
	_, err := f.fetchTable(ctx, f.config.Table, getNewTableColumns(f.chooseFormat(f.file, text)))
	if errors.Is(err, errNoTable) || isNotFound(err) {
		return nil
	}
	return err
}

// readFirstBytes returns up to guardBytes of the text that is readable.
func (in *input) readFirstBytes(view inputView) []byte {
	view.start, _ = in.findContentStart(view) // A read error recurs below.
	content, err := in.openText(view, 0)
	if err != nil {
		return nil
	}
	defer content.Close()
	text, _ := io.ReadAll(io.LimitReader(content, guardBytes))
	return text
}

// measureRecords describes the records whose time is valid, or in a table without times their first column, whatever their other fields are.
// It is zero if that column cannot be read.
func (f *fileLoad) measureRecords(ctx context.Context, view inputView) expectation {
	table, err := f.getDestination(ctx, f.file, nil)
	if err != nil {
		return expectation{}
	}
	column, hasTime := table.FindTimeColumn()
	if !hasTime {
		column = table.Columns[0]
	}
	oneColumn := head{table: table.selectColumn(column)}
	if f.config.Format != logformat.Parquet && f.file.getEncoding(view) != parquetEncoding {
		text, _, _, err := f.file.readHeadText(&view)
		if err != nil {
			return expectation{}
		}
		oneColumn.format, oneColumn.start = f.chooseFormat(f.file, text), view.start
		if oneColumn.parser, err = logformat.NewParser(oneColumn.format, oneColumn.table.Table, oneColumn.table.options, text); err != nil {
			return expectation{}
		}
		oneColumn.data = text[:oneColumn.parser.GetHeaderLength()]
	}
	var measured expectation
	_ = f.newScan(f.file, view, &oneColumn, scanRange{measured: &measured})(ctx, discardRows) // A fault hides only the later records.
	return measured
}

// selectColumn returns a destination with only column, whose parser discards all other fields, skips bad records and has no cutoff.
func (d destination) selectColumn(column schema.Column) destination {
	d.Table = &schema.Table{ID: d.ID, Name: d.Name, Columns: []schema.Column{column}}
	isOtherColumn := func(name, _ string) bool { return name != column.Name }
	options := &d.options
	options.FieldByColumn, options.ConstantByColumn = maps.Clone(options.FieldByColumn), maps.Clone(options.ConstantByColumn)
	maps.DeleteFunc(options.FieldByColumn, isOtherColumn)
	maps.DeleteFunc(options.ConstantByColumn, isOtherColumn)
	options.IgnoredFields, options.Quarantine = []string{"*"}, true
	options.GetTimeCutoff, options.RefreshTimeCutoff = nil, nil
	return d
}

// hasTimesOf reports whether the records of stored span the times of the failed attempt listed. An unknown or unbounded range shows nothing.
func hasTimesOf(stored, listed client.Load) bool {
	times := findExpectation(listed).times
	return times != client.TimeRange{} && stored.Times != nil && *stored.Times != client.UnboundedTimes && stored.Times.Contains(times)
}
