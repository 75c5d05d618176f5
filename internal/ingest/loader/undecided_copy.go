package loader

import (
	"bytes"
	"slices"
)

// A copy of a load may arrive through a pipe in parts that are each too short for a refusal. The follower therefore defers the
// records that end an open pipe while they equal the beginning of a load, until the pipe differs, ends or is refused.

// copyComparisonResult is the result of the comparison of a load with the records from some offset of a followed file.
type copyComparisonResult int

const (
	notCopied copyComparisonResult = iota
	// copyUndecided means that the view ends within the load, and that later records may make it copyProven.
	copyUndecided
	copyProven
)

// listCopyStartProbes returns the tags of which a load has one if it begins with the last records of backlog, the sample of view.
// It returns none for records without a time, which no comparison refuses.
func (f *fileLoad) listCopyStartProbes(view inputView, backlog *sample) ([]string, error) {
	if !view.isOpenPipe || f.head.getRecordTime(backlog.lastRecord) == 0 {
		return nil, nil
	}
	// Fewer than sampleWindowRecords records have no window, so each is probed as the first record of a load.
	var lastRecords [][]byte
	err := f.readRecords(view, f.stored.Offset, func(_ uint64, record []byte) (isDone bool, err error) {
		lastRecords = append(lastRecords[max(0, len(lastRecords)-sampleWindowRecords+2):], bytes.Clone(record))
		return false, nil
	})
	probes := backlog.boundaries.formatMinima(prefixMinimumTagPrefix, backlog.boundaries.suffixMinima)
	header := f.head.data[:f.head.parser.GetHeaderLength()]
	// A record with a coarse time may recur in each pass, and each conflict hashes the whole pipe.
	for _, record := range slices.DeleteFunc(lastRecords, func(record []byte) bool { return !f.head.hasTimeWithSeconds(record) }) {
		probes = append(probes, f.computeAnchors(f.file.name, header, f.head.parser.ListFirstRecords(record, true, 1), 0, f.head.isJSON()).tags...)
	}
	return probes, err
}

// omitDeferredRecords returns the part of view that may be stored, and whether that has any unstored content.
func (f *fileLoad) omitDeferredRecords(view inputView) (_ inputView, hasContent bool) {
	if !view.isOpenPipe || f.sample.deferredOffset == 0 {
		return view, true
	}
	view.size = f.head.start + int64(f.sample.deferredOffset)
	return view, f.sample.deferredOffset > f.stored.Offset
}
