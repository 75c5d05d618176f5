package loader

import (
	"bytes"
	"context"
	"maps"
	"path/filepath"
	"slices"

	"github.com/shardstat/shardstat/client"
)

// If a prefix of a file is a copy of the end of a part, each suffix minimum of that prefix is one of the part. The converse
// holds only for the records of those windows, so they must be varied too, and the load's file decides if it is readable.

// maxComparedRecordCount bounds the records of a prefix that isPrefixDisproved compares.
const maxComparedRecordCount = 4096

// prefixRecord is a record that the sample of a file includes. index counts those records from 1.
type prefixRecord struct {
	index uint64
	data  []byte
}

// prefixScan has the state of beginsWithPartEnd after a prefix of the file.
type prefixScan struct {
	content *sample
	// recentRecords are the last minDistinctiveRecords records.
	recentRecords []prefixRecord
	// recordsByWindowHash has the records of the windows that the load has tags for.
	recordsByWindowHash map[uint64][]prefixRecord
	// spanRows has up to minDistinctiveRecords distinct rows, from the smallest window on, if the load has a tag for that.
	spanRows map[string]bool
	// firstHashes are those of the first maxComparedRecordCount records.
	firstHashes []uint64
}

// listPartEndWindows has a key for each window in the end tags and the part end tags of load. The value is set for the last window of a part.
func listPartEndWindows(load client.Load) (isLastByHash map[uint64]bool) {
	isLastByHash = map[uint64]bool{}
	// listPartEndTags returns the hashes of each part in descending order, beginning with its last window.
	partWindows := newSketch(partEndTagPrefix, load.Tags).listWindows()
	for index, end := range partWindows {
		isLastByHash[end.hash] = index == 0 || end.hash > partWindows[index-1].hash
	}
	endWindows := newSketch(suffixMinimumTagPrefix, load.Tags).listWindows()
	for index, end := range endWindows {
		isLastByHash[end.hash] = index == len(endWindows)-1
	}
	return isLastByHash
}

// addSampledRecord adds record to s, and reports whether s includes it, unlike a banner or a comment.
func (s *sample) addSampledRecord(record []byte) (hash uint64, isAdded bool) {
	previousCount := s.set.recordCount
	s.addRecord(record)
	return s.lastHashes[sampleWindowRecords-1], s.set.recordCount > previousCount
}

// beginsWithPartEnd reports whether load has every suffix minimum of a prefix of the file, and provesCopy accepts that prefix.
// Any sample of load must also have every key that it covers of the prefix, and any readable file of load the prefix itself.
func (f *fileLoad) beginsWithPartEnd(ctx context.Context, load client.Load) (bool, error) {
	isLastByHash, isFound := listPartEndWindows(load), false
	isUntagged := func(minimum window) bool {
		_, isTagged := isLastByHash[minimum.hash]
		return !isTagged
	}
	scan := prefixScan{content: f.newSample(client.Load{}), recordsByWindowHash: map[uint64][]prefixRecord{}, spanRows: map[string]bool{}}
	err := f.readRecords(f.sampledView, uint64(f.head.parser.GetHeaderLength()), func(_ uint64, record []byte) (isDone bool, err error) {
		hash, isAdded := scan.content.addSampledRecord(record)
		if !isAdded {
			return false, nil
		}
		scan.addRecord(record, hash)
		minima := scan.content.boundaries.suffixMinima
		if len(minima) == 0 || isUntagged(minima[0]) {
			return false, nil
		}
		last, windowRecords := minima[len(minima)-1], scan.listRecentRecords(sampleWindowRecords)
		isNewWindow := last.recordHashes == scan.content.lastHashes
		if isNewWindow && len(minima) == 1 {
			scan.spanRows = f.head.collectDistinctRows(windowRecords)
		} else if len(scan.spanRows) < minDistinctiveRecords {
			f.head.addTimedRow(scan.spanRows, record)
		}
		if isNewWindow && !slices.ContainsFunc(minima, isUntagged) {
			scan.recordsByWindowHash[last.hash] = slices.Clone(windowRecords)
			isFound = f.provesCopy(&scan, load, isLastByHash[last.hash])
		}
		return isFound, nil
	})
	if err != nil || !isFound || (load.Sample != "" && scan.content.set.compareWith(decodeRecordSet(load.Sample)).addedCount > 0) {
		return false, err
	}
	if isExplained, err := f.isMatchExplainedByRotation(ctx, load); isExplained || err != nil {
		return false, err
	}
	return !f.isPrefixDisproved(ctx, load, scan.firstHashes), nil
}

func (s *prefixScan) addRecord(record []byte, hash uint64) {
	s.recentRecords = append(s.listRecentRecords(minDistinctiveRecords-1), prefixRecord{s.content.set.recordCount, bytes.Clone(record)})
	if len(s.firstHashes) < maxComparedRecordCount {
		s.firstHashes = append(s.firstHashes, hash)
	}
}

func (s *prefixScan) listRecentRecords(maxCount int) []prefixRecord {
	return s.recentRecords[max(0, len(s.recentRecords)-maxCount):]
}

// listCommonRecords returns the records of the suffix minima, each once.
func (s *prefixScan) listCommonRecords() []prefixRecord {
	recordsByIndex := map[uint64]prefixRecord{}
	for _, minimum := range s.content.boundaries.suffixMinima {
		for _, record := range s.recordsByWindowHash[minimum.hash] {
			recordsByIndex[record.index] = record
		}
	}
	return slices.Collect(maps.Values(recordsByIndex))
}

// countSpanRecords returns the number of records from the smallest window to the end of the prefix.
func (s *prefixScan) countSpanRecords() uint64 {
	return s.content.set.recordCount - s.recordsByWindowHash[s.content.boundaries.suffixMinima[0].hash][0].index + 1
}

func (h *head) collectDistinctRows(records []prefixRecord) map[string]bool {
	distinctRows := map[string]bool{}
	for _, record := range records {
		h.addTimedRow(distinctRows, record.data)
	}
	return distinctRows
}

func (h *head) measureRecordVariety(records []prefixRecord) rowVariety {
	return rowVariety{len(records), len(h.collectDistinctRows(records))}
}

// provesCopy judges a prefix whose suffix minima load has. isPartEnd is set if the prefix ends with the last window of a part.
// The records of those windows need sampleWindowRecords distinct rows, and two times, unlike the requests that a client repeats on each side of a rotation.
// That suffices at the end of a load of the same log, or across minDistinctiveRecords records, because a writer may have extended that load after tail has read it.
// Otherwise they must not be repetitive, as the health checks of two sites are, and the rows from the first window on, or the last rows of a part, must be varied.
func (f *fileLoad) provesCopy(scan *prefixScan, load client.Load, isPartEnd bool) bool {
	commonRecords, distinctTimes := scan.listCommonRecords(), map[int64]bool{}
	for _, record := range commonRecords {
		distinctTimes[f.head.getRecordTime(record.data)] = true
	}
	delete(distinctTimes, 0)
	common := f.head.measureRecordVariety(commonRecords)
	switch {
	case common.distinctCount < sampleWindowRecords || len(distinctTimes) < 2:
		return false
	case isPartEnd && !f.mayBeOtherSite(scan, load):
		return true
	case f.followTag != "" && f.isLoadOfOwnLog(load):
		return scan.countSpanRecords() >= minDistinctiveRecords
	case common.isRepetitive():
		return false
	}
	return len(scan.spanRows) >= minDistinctiveRecords || (isPartEnd && f.head.measureRecordVariety(scan.recentRecords).isVaried())
}

// mayBeOtherSite reports whether load may be of a site that only shares health checks with the file.
// All pipes have one name, so the last anchorRecordCount rows of the prefix decide, which is as many as tail -F repeats.
func (f *fileLoad) mayBeOtherSite(scan *prefixScan, load client.Load) bool {
	if f.followTag != "" {
		return !f.isLoadOfOwnLog(load)
	}
	return f.head.measureRowVariety(bytes.Join(f.head.validRecords[:min(len(f.head.validRecords), anchorRecordCount)], nil)).isRepetitive() ||
		f.head.measureRecordVariety(scan.listRecentRecords(anchorRecordCount)).isRepetitive()
}

// findFileOfLoad returns the most recently modified file near the followed path that begins like load.
func (f *follower) findFileOfLoad(ctx context.Context, load client.Load) (nearbyFile, bool) {
	nearbyFiles := listNearbyFiles(filepath.Dir(f.path))
	for _, nearby := range nearbyFiles[:min(len(nearbyFiles), maxSearchFiles)] {
		// After an error, the tags decide alone.
		if description, _ := f.describeNearbyFile(ctx, nearby); description != nil && description.matchesLoad(load) {
			return nearby, true
		}
	}
	return nearbyFile{}, false
}

// isPrefixDisproved reports whether a file of load is readable up to load.Offset, and has no run of records with prefixHashes.
func (f *fileLoad) isPrefixDisproved(ctx context.Context, load client.Load, prefixHashes []uint64) bool {
	if f.findFileOfLoad == nil {
		return false
	}
	nearby, isFound := f.findFileOfLoad(ctx, load)
	return isFound && checkNearbyFile(ctx, nearby, func(loaded *followedFile) bool {
		hasPrefix, length, err := f.findRecordRun(ctx, loaded, prefixHashes)
		return err == nil && !hasPrefix && length >= load.Offset
	})
}

// findRecordRun reports whether other has consecutive records with runHashes. length is the number of bytes that it has read.
func (f *fileLoad) findRecordRun(ctx context.Context, other *followedFile, runHashes []uint64) (hasRun bool, length uint64, err error) {
	other.head = f.head
	content := f.newSample(client.Load{})
	var recentHashes []uint64
	err = other.readRecords(inputView{size: other.info.Size(), isFinal: true}, 0, func(offset uint64, record []byte) (isDone bool, err error) {
		if hash, isAdded := content.addSampledRecord(record); isAdded {
			recentHashes = append(recentHashes[max(0, len(recentHashes)-len(runHashes)+1):], hash)
			hasRun = slices.Equal(recentHashes, runHashes)
		}
		length = offset + uint64(len(record))
		return hasRun, ctx.Err()
	})
	return hasRun, length, err
}
