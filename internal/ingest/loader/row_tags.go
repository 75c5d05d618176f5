package loader

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// An edit of every record, such as the masking of addresses, leaves the times, the numbers and some texts of a log's rows.
// A row tag hashes those for consecutive rows. Rows that another file of the log may repeat, as with coarse times, have no tag.

const (
	rowTagPrefix = "V"
	// minVariedValueCount is the number of distinct values that make a column of up to anchorRecordCount rows varied.
	minVariedValueCount = 5
	// maxTextTagCount bounds the tags of rows with a single time.
	maxTextTagCount = 4
)

// taggedRow has the parts of a row that computeRowTags compares.
type taggedRow struct {
	time       int64
	hasSeconds bool
	numbers    string
	texts      []batch.Vector
}

func (r taggedRow) getText(column schema.ColumnID) string {
	if index := slices.IndexFunc(r.texts, func(vector batch.Vector) bool { return vector.Column == column }); index >= 0 {
		return string(r.texts[index].TextBytes)
	}
	return ""
}

// listTaggedRows returns the rows of records up to the first without a time.
func (h *head) listTaggedRows(records [][]byte) (rows []taggedRow) {
	for _, record := range records {
		vectors := h.parseRow(record)
		row := taggedRow{time: getRowTime(vectors), hasSeconds: h.hasTimeWithSeconds(record)}
		if row.time == 0 {
			break
		}
		for _, vector := range vectors {
			if vector.Type == value.Text {
				row.texts = append(row.texts, vector)
			} else if vector.Type != value.Timestamp && len(vector.NullRows) == 0 {
				row.numbers += fmt.Sprint(vector.Numbers)
			}
		}
		rows = append(rows, row)
	}
	return rows
}

// collectValues returns the result of getValue for each of rows, and the number of distinct ones.
func collectValues[T comparable](rows []taggedRow, getValue func(taggedRow) T) (values []T, distinctCount int) {
	for _, row := range rows {
		if !slices.Contains(values, getValue(row)) {
			distinctCount++
		}
		values = append(values, getValue(row))
	}
	return values, distinctCount
}

func collectTimes(rows []taggedRow) (times []int64, distinctCount int) {
	return collectValues(rows, func(row taggedRow) int64 { return row.time })
}

// hasVariedTimes reports whether rows are anchorRecordCount rows with at least minVariedValueCount different times.
func hasVariedTimes(rows []taggedRow) bool {
	_, timeCount := collectTimes(rows)
	return timeCount >= minVariedValueCount && len(rows) == anchorRecordCount
}

// computeRowTags trusts the times of an access log to advance from file to file. Any other file may repeat the times of an earlier one.
// Only tags with the same scope can be equal.
func (f *fileLoad) computeRowTags(scope string, rows []taggedRow) (tags []string) {
	times, timeCount := collectTimes(rows)
	numbers, numberCount := collectValues(rows, func(row taggedRow) string { return row.numbers })
	formatTag := func(texts []string) string {
		return (&sketch{tagPrefix: rowTagPrefix}).formatTag(xxh3.Hash(fmt.Appendf(nil, "%s %d %q %q", scope, times, numbers, texts)))
	}
	hasSeconds := slices.ContainsFunc(rows, func(row taggedRow) bool { return row.hasSeconds })
	switch {
	case timeCount > 1 && (f.head.parser.IsAccessLog() || (hasSeconds && numberCount >= minVariedValueCount)):
		return []string{formatTag(nil)}
	case !f.head.parser.IsAccessLog() || len(rows) < anchorRecordCount:
		return nil
	case numberCount >= minVariedValueCount:
		return []string{formatTag(nil)}
	}
	for _, vector := range rows[0].texts {
		texts, textCount := collectValues(rows, func(row taggedRow) string { return row.getText(vector.Column) })
		if textCount >= minVariedValueCount && len(tags) < maxTextTagCount {
			tags = append(tags, formatTag(texts))
		}
	}
	return tags
}

// getLogTag returns the follow tag of the file's log, also without --follow. The logs of idle sites may have their health checks at equal times.
func (f *fileLoad) getLogTag() string {
	if f.followTag != "" {
		return f.followTag
	}
	pathHash, _ := f.hashPath(trimUsualSuffix(f.file.name)) // After an error, no follower has this hash.
	return followTagPrefix + pathHash
}

// trimUsualSuffix returns the name that a rotated file had while it was live.
func trimUsualSuffix(name string) string {
	length := 0
	for length < len(name) && !isUsualSuffix(name[length:]) {
		length++
	}
	return name[:length]
}

// listRowTags returns the tags of the first anchorRecordCount rows, and of the next, which survive the removal of some of the former.
func (f *fileLoad) listRowTags() []string {
	rows := f.head.listTaggedRows(f.head.validRecords)
	tags := f.computeRowTags(f.getLogTag(), rows[:min(len(rows), anchorRecordCount)])
	if len(rows) >= 2*anchorRecordCount {
		tags = append(tags, f.computeRowTags(f.getLogTag(), rows[anchorRecordCount:2*anchorRecordCount])...)
	}
	return tags
}

// addRowTags follows chooseLoad. Without a followTag, the file's name may not be that of its log, so the stored tags are kept.
func (f *fileLoad) addRowTags() {
	if stored := newSketch(rowTagPrefix, f.stored.Tags); f.followTag == "" && f.stored.Offset > 0 && len(stored.entries) > 0 {
		f.anchors.tags = append(f.anchors.tags, stored.listTags()...)
	} else {
		f.anchors.tags = append(f.anchors.tags, f.listRowTags()...)
	}
	f.anchors.isPartial = f.anchors.isPartial || (f.followTag != "" && max(f.stored.Records, f.sample.set.recordCount) < 2*anchorRecordCount)
}

// checkNoEqualRows refuses a new followed file that has a row tag of a load of its log, unless that can be a coincidence.
// listed are the loads with the file's fingerprint that chooseLoad has compared. One that has got its first records since is left to the commit's conflict.
func (f *fileLoad) checkNoEqualRows(ctx context.Context, listed []client.Load) error {
	if f.config.OnDifference != Refuse || f.followTag == "" {
		return nil
	}
	var probes, variedProbes []string
	rows := f.head.listTaggedRows(f.head.validRecords)
	for end := 1; end <= len(rows); end++ {
		window := rows[max(0, end-anchorRecordCount):end] // The load may have fewer rows.
		tags := f.computeRowTags(f.getLogTag(), window)
		probes = append(probes, tags...)
		if hasVariedTimes(window) {
			variedProbes = append(variedProbes, tags...)
		}
	}
	lastRowProbes, variedLastRowProbes := f.listLastRowProbes()
	variedProbes = append(variedProbes, variedLastRowProbes...)
	loads, err := f.findLoadsWithProbes(ctx, slices.Concat(probes, lastRowProbes))
	for _, load := range loads {
		if !hasAnyTag(load, probes) && !f.mayBeLoadOfOwnLog(load) {
			continue // The tag of the last rows does not depend on the log.
		}
		isConcurrent := strings.HasPrefix(load.ID, f.fingerprint) &&
			!slices.ContainsFunc(listed, func(other client.Load) bool { return other.ID == load.ID && other.Offset > 0 })
		if load.Offset > 0 && !isConcurrent && ((!f.isLive && hasAnyTag(load, variedProbes)) || f.isFileGone(ctx, load, f.file.name)) {
			return fmt.Errorf("%w %s (%s), whose first or last records have the same times and numbers. Compare the file with that load. If its "+
				"requests are different ones, load it with --as-new. If it is an edited version, load a copy with only the lines that the "+
				"load lacks, if any, and then run loads --accept", errDifferent, load.ID, load.Name)
		}
	}
	return err
}
