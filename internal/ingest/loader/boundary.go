package loader

import (
	"reflect"
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

const (
	prefixMinimumTagPrefix = "H"
	suffixMinimumTagPrefix = loadtag.EndTagPrefix
	// maxMinimumCount bounds the stored minima of each kind. A file of n records has about ln(n).
	maxMinimumCount = 32
	// maxBoundaryTagCount bounds the tags of part ends together with the minima, because the catalog limits a load's attributes to 3 KiB.
	maxBoundaryTagCount = 56
)

// boundaries recognizes a file that begins with the last records of another, however few. The smallest window
// hash of the common part is the minimum of a suffix of the earlier file, and of a prefix of the later one.
type boundaries struct {
	// Both are ascending, so they end with the first and with the last window.
	prefixMinima, suffixMinima []window
	frequencies                recordFrequencies
	// partEnds is ordered by compareTimeJumps. decodedPartEndTags replaces it if the boundaries were decoded from tags.
	partEnds           []partEnd
	decodedPartEndTags []string
}

func newBoundaries(tags []string) boundaries {
	return boundaries{
		prefixMinima: newSketch(prefixMinimumTagPrefix, tags).listWindows(), suffixMinima: newSketch(suffixMinimumTagPrefix, tags).listWindows(),
		frequencies: recordFrequencies{countByHash: map[uint64]float64{}}, decodedPartEndTags: newSketch(partEndTagPrefix, tags).listAllTags(),
	}
}

// addWindow omits a window with equal records, which a client that repeats its request may also leave in the next file.
func (b *boundaries) addWindow(next window) {
	for index, recordHash := range next.recordHashes {
		if slices.Contains(next.recordHashes[:index], recordHash) {
			return
		}
	}
	if len(b.prefixMinima) == 0 || next.hash < b.prefixMinima[0].hash {
		b.prefixMinima = slices.Insert(b.prefixMinima, 0, next)
	}
	for len(b.suffixMinima) > 0 && b.suffixMinima[len(b.suffixMinima)-1].hash >= next.hash {
		b.suffixMinima = b.suffixMinima[:len(b.suffixMinima)-1]
	}
	b.suffixMinima = append(b.suffixMinima, next)
}

// findFooterOffset returns the end of the last row in data, which ends a file. Bad records after it, such as an export's totals, are not stored.
func findFooterOffset(data []byte, recordEnds []int, parser *logformat.Parser) int {
	for index := len(recordEnds) - 1; index >= 0 && index > len(recordEnds)-maxBannerRecords; index-- {
		startOffset := 0
		if index > 0 {
			startOffset = recordEnds[index-1]
		}
		if result, err := parser.ParseChunk(data[startOffset:recordEnds[index]], 1); err == nil && result.Batch.RowCount > 0 {
			return recordEnds[index]
		}
	}
	return len(data)
}

// formatMinima omits the windows that an unrelated file may have by chance, so a common tag is improbable in both files.
func (b *boundaries) formatMinima(tagPrefix string, minima []window) (tags []string) {
	for _, minimum := range minima[max(0, len(minima)-maxMinimumCount):] {
		if b.frequencies.isImprobable(minimum) {
			tags = append(tags, (&sketch{tagPrefix: tagPrefix}).formatTag(minimum.hash))
		}
	}
	return tags
}

func (b *boundaries) listTags() []string {
	tags := slices.Concat(b.decodedPartEndTags, b.formatMinima(prefixMinimumTagPrefix, b.prefixMinima), b.formatMinima(suffixMinimumTagPrefix, b.suffixMinima))
	return append(b.listPartEndTags(maxBoundaryTagCount-len(tags)), tags...)
}

// computeAttributeUpdate returns the fields Attributes and EndTags of a range that changes the attributes from stored
// to next. A follower's commit of n records usually changes only about ln(n) end tags, and each byte crosses the coordinators' links.
func computeAttributeUpdate(stored, next client.LoadAttributes) (*client.LoadAttributes, *client.EndTagUpdate) {
	storedRest, storedEndTags := splitEndTags(stored)
	nextRest, nextEndTags := splitEndTags(next)
	if !reflect.DeepEqual(storedRest, nextRest) {
		return &next, nil
	} else if slices.Equal(storedEndTags, nextEndTags) {
		return nil, nil
	}
	keptCount := 0
	for keptCount < min(len(storedEndTags), len(nextEndTags)) && storedEndTags[keptCount] == nextEndTags[keptCount] {
		keptCount++
	}
	return nil, &client.EndTagUpdate{KeptCount: keptCount, AddedTags: nextEndTags[keptCount:]}
}

func splitEndTags(attributes client.LoadAttributes) (rest client.LoadAttributes, endTags []string) {
	endTags = slices.DeleteFunc(slices.Clone(attributes.Tags), func(tag string) bool { return !loadtag.IsEndTag(tag) })
	attributes.Tags = loadtag.UpdateEndTags(attributes.Tags, 0, nil)
	return attributes, endTags
}

// listProbes returns the tags of which a load has one if it ends with the file's first records, or begins with its last.
func (b *boundaries) listProbes() []string {
	return slices.Concat(b.formatMinima(suffixMinimumTagPrefix, b.prefixMinima), b.formatMinima(prefixMinimumTagPrefix, b.suffixMinima))
}

// overlapsBoundary counts a load that ends like the file only if one may be a suffix of the other, because unrelated files may have one trailer.
func (s *sample) overlapsBoundary(load client.Load) bool {
	if load.Offset == 0 || !hasAnyTag(load, s.boundaries.listProbes()) {
		return false
	}
	own, stored, common := s.boundaries.suffixMinima, newBoundaries(load.Tags).suffixMinima, s.measureOverlap(load)
	endsAlike := len(stored) > 0 && stored[len(stored)-1].hash == own[len(own)-1].hash
	return !endsAlike || common.addedCount == 0 || common.missingCount == 0
}

// listBoundaryProbes returns none for a followed file, which rotation does not make overlap.
func (f *fileLoad) listBoundaryProbes() []string {
	if f.isFollowed {
		return nil
	}
	return f.sample.boundaries.listProbes()
}

// endsLike reports whether the last sampleWindowRecords records of the file are distinctive, and are the last window in the tags of load.
func (s *sample) endsLike(load client.Load) bool {
	own, stored := s.boundaries.suffixMinima, newBoundaries(load.Tags).suffixMinima
	if len(own) == 0 || len(stored) == 0 || !s.hasDistinctiveRecords() {
		return false
	}
	last := own[len(own)-1]
	return last.recordHashes == s.lastHashes && last.hash == stored[len(stored)-1].hash
}

// isBoundaryTag reports whether boundaries.listTags can return tag.
func isBoundaryTag(tag string) bool {
	return slices.ContainsFunc([]string{prefixMinimumTagPrefix, suffixMinimumTagPrefix, partEndTagPrefix}, func(prefix string) bool {
		return len(newSketch(prefix, []string{tag}).entries) > 0
	})
}
