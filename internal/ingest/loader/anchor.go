package loader

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

const (
	// anchorWindowRecords is the number of consecutive records that one anchor covers.
	anchorWindowRecords = 8
	// anchorRecordCount is the number of records that computeAnchors reads.
	anchorRecordCount = 2 + anchorWindowRecords
	// minDistinctiveBytes is the size below which unrelated files may well share records.
	minDistinctiveBytes = 64
)

// anchors recognize a loaded file whose fingerprint has changed, because its header, its line
// terminators or its first record were edited. Each is a hash of some of the first records.
type anchors struct {
	// tags are stored with the load: the first record alone and with the header, and the window after it.
	tags []string
	// probes are the tags that the original would have if this file is an edited copy.
	probes []string
	// versionProbes are those of probes that suffice for --replace. They omit rowProbes, and do not depend on the name of a file descriptor.
	versionProbes []string
	// headerProbes are the tags of the loads with the file's header line and first record, under any title. It is empty without such a line.
	headerProbes []string
	// rowProbes is the tag of a long first record without its header line. An equal row may have other columns.
	rowProbes []string
	// windowProbes are those of probes that cover several records.
	windowProbes []string
	// bannerProbes are the tags that release 0.2.0 gave to a banner alone.
	bannerProbes []string
	// isPartial is set if the file has too few records for all of the tags.
	isPartial bool
	// contentTag is stored with the load too. It is the only tag that does not depend on the source.
	contentTag string
	// derivedTag takes the place of contentTag in a load of release 0.1.0.
	derivedTag string
}

// computeAnchors omits the first ignoredCount of allRecords, except from the content tag.
func (l *Loader) computeAnchors(fileName string, header []byte, allRecords [][]byte, ignoredCount int, isJSON bool) anchors {
	records := allRecords[ignoredCount:]
	hashWindow := func(start, count int) []string { return l.hashRecords(fileName, records, start, count) }
	firstRecord := slices.Concat(records[:min(1, len(records))]...)
	withHeader := l.computeHeaderAnchors(header, firstRecord, isJSON)
	// The window moves back if the first record was deleted, and forward if one was inserted.
	windowProbes := slices.Concat(hashWindow(0, anchorWindowRecords), hashWindow(1, anchorWindowRecords), hashWindow(2, anchorWindowRecords))
	computed := anchors{
		tags:   slices.Concat(hashWindow(0, 1), withHeader.tags, hashWindow(1, anchorWindowRecords)),
		probes: slices.Concat(hashWindow(0, 1), withHeader.probes, windowProbes), headerProbes: withHeader.headerProbes,
		contentTag: computeHash(fmt.Appendf(nil, "%q %s", l.config.Shard, allRecords[:min(1, len(allRecords))])),
	}
	if computed.isPartial = len(records) < anchorRecordCount; !computed.isPartial {
		computed.windowProbes = windowProbes
	}
	reorderedTags := l.hashSortedFields(header, records, isJSON)
	computed.tags, computed.probes = append(computed.tags, reorderedTags...), append(computed.probes, reorderedTags...)
	if ignoredCount > 0 {
		// The tags of release 0.2.0 include the banner.
		computed.bannerProbes = l.hashRecords(fileName, allRecords, 0, 1)
		for start := range 3 {
			if probes := l.hashRecords(fileName, allRecords, start, anchorWindowRecords); start+anchorWindowRecords > ignoredCount {
				computed.probes, computed.windowProbes = slices.Concat(computed.probes, probes), slices.Concat(computed.windowProbes, probes)
			} else {
				computed.bannerProbes = append(computed.bannerProbes, probes...)
			}
		}
	}
	if computed.versionProbes = computed.probes; isDescriptorName(fileName) {
		computed.versionProbes = l.computeAnchors("", header, allRecords, ignoredCount, isJSON).probes
	}
	if len(computed.headerProbes) > 0 && len(firstRecord) >= minDistinctiveBytes {
		computed.rowProbes = hashWindow(0, 1)
	}
	computed.versionProbes = slices.DeleteFunc(slices.Clone(computed.versionProbes), func(probe string) bool {
		isOfOtherTitle := slices.Contains(withHeader.probes, probe) && !slices.Contains(withHeader.tags, probe)
		return isOfOtherTitle || slices.Contains(computed.rowProbes, probe)
	})
	return computed
}

// computeHeaderAnchors returns the tags, probes and headerProbes of header with firstRecord. Unlike the
// fingerprint, they survive another delimiter, line terminator or byte-order mark, and the removal or addition of a title.
func (l *Loader) computeHeaderAnchors(header, firstRecord []byte, isJSON bool) anchors {
	if len(header) == 0 {
		return anchors{}
	}
	hashWithRecord := func(lines []byte) string {
		return l.hashWithSource(normalizeSeparators(nil, slices.Concat(lines, firstRecord), isJSON))
	}
	header = bytes.TrimRight(bytes.TrimPrefix(header, []byte("\ufeff")), "\r\n")
	ownTag, untitledTag := hashWithRecord(header), hashWithRecord(header[bytes.LastIndexAny(header, "\r\n")+1:])
	if isJSON || len(header) == 0 {
		return anchors{tags: []string{ownTag}, probes: []string{ownTag}}
	}
	titledTag := computeHash([]byte("titled " + untitledTag))
	headerProbes := []string{untitledTag, titledTag}
	if ownTag == untitledTag {
		return anchors{tags: []string{ownTag}, probes: headerProbes, headerProbes: headerProbes}
	}
	// A file with another title is not searched for, because the title may be all that tells the reports of two days apart.
	return anchors{tags: []string{ownTag, titledTag}, probes: []string{ownTag, untitledTag}, headerProbes: headerProbes}
}

// hashSortedFields returns a tag of the header line and the anchorWindowRecords records after the first that does not depend on the order of the columns.
// Each value is hashed with the name of its column, so 1,23 and 23,1 differ under one header. A delimiter within a value gives no tag.
func (l *Loader) hashSortedFields(header []byte, records [][]byte, isJSON bool) []string {
	if isJSON || len(records) <= anchorWindowRecords {
		return nil
	}
	records = records[1 : 1+anchorWindowRecords]
	if len(bytes.Join(records, nil)) < minDistinctiveBytes {
		return nil
	}
	splitFields := func(line []byte) []string {
		// The enclosing bytes keep the empty fields at both ends, which normalizeSeparators trims.
		normalized := normalizeSeparators(nil, slices.Concat([]byte("^"), line, []byte("$")), false)
		return strings.Split(string(normalized[1:len(normalized)-1]), ",")
	}
	header = bytes.TrimRight(bytes.TrimPrefix(header, []byte("\ufeff")), "\r\n")
	names := splitFields(header[bytes.LastIndexAny(header, "\r\n")+1:])
	var rows [][]string
	for _, record := range records {
		fields := splitFields(record)
		if len(fields) != len(names) || len(names) < 2 {
			return nil
		}
		for index, name := range names {
			fields[index] = name + "," + fields[index]
		}
		slices.Sort(fields)
		rows = append(rows, fields)
	}
	return []string{l.hashWithSource(fmt.Appendf(nil, "%q", rows))}
}

// hashRecords returns the tag of up to count records from the index start, if there is such a record.
// Short records count only together with the file name or, if all pipes have that name, as a whole window.
func (l *Loader) hashRecords(fileName string, records [][]byte, start, count int) []string {
	if start >= len(records) {
		return nil
	}
	window := bytes.Join(records[start:min(start+count, len(records))], []byte("\n"))
	if len(window) < minDistinctiveBytes {
		if isDescriptorName(fileName) && min(count, len(records)-start) < anchorWindowRecords {
			return nil
		}
		window = append(window, "\n"+filepath.Base(fileName)...)
	}
	return []string{l.hashWithSource(window)}
}
