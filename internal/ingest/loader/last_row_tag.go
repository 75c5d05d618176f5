package loader

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

// The row tag of a load's last rows survives the removal of any number of its first rows. It is an end tag, because each commit changes it.

const (
	lastRowTagPrefix = loadtag.EndTagPrefix + rowTagPrefix
	// tailRecordCount is the number of a new file's last records that are compared with the last rows of a load.
	tailRecordCount = 300
	// maxTailRecordBytes bounds the memory of those records. Longer ones are omitted.
	maxTailRecordBytes = 16 << 10
)

// addTailRecords keeps the last tailRecordCount records of the content, which continues with data.
func (s *sample) addTailRecords(data []byte, recordEnds []int) {
	for index := max(0, len(recordEnds)-tailRecordCount); index < len(recordEnds); index++ {
		if record := getRecord(data, recordEnds, index); len(record) <= maxTailRecordBytes {
			s.tailRecords = append(s.tailRecords, bytes.Clone(record))
		}
	}
	s.tailRecords = slices.Delete(s.tailRecords, 0, max(0, len(s.tailRecords)-tailRecordCount))
}

// getRecord returns the record of data that ends at recordEnds[index].
func getRecord(data []byte, recordEnds []int, index int) []byte {
	if index == 0 {
		return data[:recordEnds[0]]
	}
	return data[recordEnds[index-1]:recordEnds[index]]
}

// listTailRows returns up to maxCount of the last rows of f.sample.
func (f *fileLoad) listTailRows(maxCount int) []taggedRow {
	var records [][]byte
	for _, record := range slices.Backward(f.sample.tailRecords) {
		if len(records) < maxCount && f.head.parseRow(record) != nil {
			records = append(records, record)
		}
	}
	slices.Reverse(records)
	return f.head.listTaggedRows(records)
}

// computeLastRowTags returns no tag for rows with few different numbers, which health checks repeat after the writer's clock has stepped back.
func (f *fileLoad) computeLastRowTags(rows []taggedRow) (tags []string) {
	if _, numberCount := collectValues(rows, func(row taggedRow) string { return row.numbers }); len(rows) < anchorRecordCount || numberCount < minVariedValueCount {
		return nil
	}
	for _, tag := range f.computeRowTags(f.hashWithSource(nil), rows) {
		tags = append(tags, loadtag.EndTagPrefix+tag)
	}
	return tags
}

// listLastRowTags keeps the stored tag if f.sample was decoded from the load, and so has no records.
func (f *fileLoad) listLastRowTags() []string {
	if f.sample.isDecoded {
		return newSketch(lastRowTagPrefix, f.stored.Tags).listAllTags()
	}
	return f.computeLastRowTags(f.listTailRows(anchorRecordCount))
}

// isLoadOfOwnLog reports whether load has the follow tag of the file, or is named by the absolute followedPath and at most one rotation suffix.
// A relative name may be that of another directory's log, and access.log.80.1 may be a rotated file of the log of a port.
func (f *fileLoad) isLoadOfOwnLog(load client.Load) bool {
	suffix, hasPrefix := strings.CutPrefix(trimCompressionExtension(load.Name), f.formatLoadName(f.followedPath))
	isOwnSuffix := suffix == "" || (isUsualSuffix(suffix) && strings.LastIndexByte(suffix, '.') <= 0)
	return slices.Contains(load.Tags, f.followTag) || (filepath.IsAbs(f.followedPath) && hasPrefix && isOwnSuffix)
}

// mayBeLoadOfOwnLog reports whether load has the follow tag of the file, or a name that a file of its log may have.
func (f *fileLoad) mayBeLoadOfOwnLog(load client.Load) bool {
	return slices.Contains(load.Tags, f.followTag) || trimUsualSuffix(load.Name) == trimUsualSuffix(f.getLoadName())
}

// listLastRowProbes returns the tags of the loads that end with rows among the file's last, and those of them that hasVariedTimes accepts.
// Other rows must be newer than the file's first, because a client may repeat its requests in the second of a rotation.
func (f *fileLoad) listLastRowProbes() (probes, variedProbes []string) {
	rows := f.listTailRows(tailRecordCount)
	_, headTime := f.head.getTimeRange()
	for end := anchorRecordCount; end <= len(rows); end++ {
		window := rows[end-anchorRecordCount : end]
		if tags := f.computeLastRowTags(window); hasVariedTimes(window) {
			probes, variedProbes = append(probes, tags...), append(variedProbes, tags...)
		} else if window[0].time > headTime {
			probes = append(probes, tags...)
		}
	}
	return probes, variedProbes
}
