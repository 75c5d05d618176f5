package loader

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

// A part of a concatenation is a run of consecutive files of one log. It ends with the load, or where the record time
// jumps. A load has the suffix minima at each part end, so they recognize the last file of a part without the earlier ones.

const (
	partEndTagPrefix = "J"
	// minTimeJump is the smallest time difference between two consecutive records that may end a part.
	minTimeJump = time.Minute
	// maxPartEndCount is the number of time jumps that a load has tags for. maxPartEndMinimumCount bounds the tags of each.
	maxPartEndCount        = 3
	maxPartEndMinimumCount = 16
	// timeProbeCount is the number of intervals of a buffer that findTimeJumps bisects.
	timeProbeCount = 32
)

// partEnd has the suffix minima of the records before a time jump.
type partEnd struct {
	jump         time.Duration
	suffixMinima []window
}

// compareTimeJumps orders the jump first that is more likely to end a part: a negative one, and then the one with the larger magnitude.
func compareTimeJumps(a, b time.Duration) int {
	if (a < 0) != (b < 0) {
		return cmp.Compare(a, b)
	}
	return cmp.Compare(b.Abs(), a.Abs())
}

// findTimeJumps returns the time jumps among the records of data by the index of the record after each. previous is the record
// before data, or nil. It bisects, because a parse of every record would double the cost of a load, and so it can miss a jump.
func findTimeJumps(previous, data []byte, recordEnds []int, parser *logformat.Parser) map[int]time.Duration {
	getTime := func(index int) int64 {
		if index < 0 {
			return (&head{parser: parser}).getRecordTime(previous)
		}
		return (&head{parser: parser}).getRecordTime(getRecord(data, recordEnds, index))
	}
	getJump := func(from, to int64) time.Duration { return time.UnixMicro(to).Sub(time.UnixMicro(from)) }
	jumpsByIndex, start, startTime := map[int]time.Duration{}, -1, getTime(-1)
	for probe := range timeProbeCount + 1 {
		end := probe * (len(recordEnds) - 1) / timeProbeCount
		endTime := getTime(end)
		if endTime == 0 {
			continue
		}
		low, lowTime, high, highTime := start, cmp.Or(startTime, endTime), end, endTime
		for high-low > 1 && getJump(lowTime, highTime).Abs() >= minTimeJump {
			middle := (low + high) / 2
			middleTime := cmp.Or(getTime(middle), lowTime) // A repeated header or banner has no time.
			lowJump, highJump := getJump(lowTime, middleTime), getJump(middleTime, highTime)
			if highJump.Abs() < minTimeJump || (lowJump.Abs() >= minTimeJump && compareTimeJumps(lowJump, highJump) < 0) {
				high, highTime = middle, middleTime
			} else {
				low, lowTime = middle, middleTime
			}
		}
		if jump := getJump(lowTime, highTime); jump.Abs() >= minTimeJump {
			jumpsByIndex[high] = jump
		}
		start, startTime = end, endTime
	}
	return jumpsByIndex
}

// addPartEnd records a time jump after the last added window.
func (b *boundaries) addPartEnd(jump time.Duration) {
	b.partEnds = append(b.partEnds, partEnd{jump, slices.Clone(b.suffixMinima[max(0, len(b.suffixMinima)-maxPartEndMinimumCount):])})
	slices.SortStableFunc(b.partEnds, func(a, b partEnd) int { return compareTimeJumps(a.jump, b.jump) })
	b.partEnds = b.partEnds[:min(len(b.partEnds), maxPartEndCount)]
}

// listPartEndTags returns at most maxCount tags. It omits the minima that the end tags have too.
func (b *boundaries) listPartEndTags(maxCount int) (tags []string) {
	endTags := b.formatMinima(partEndTagPrefix, b.suffixMinima)
	for _, end := range b.partEnds {
		for _, tag := range slices.Backward(b.formatMinima(partEndTagPrefix, end.suffixMinima)) {
			if len(tags) < maxCount && !slices.Contains(tags, tag) && !slices.Contains(endTags, tag) {
				tags = append(tags, tag)
			}
		}
	}
	return tags
}

// findLoadByPartEnd returns a load with a part that ends with the file's first records, or the zero Load.
// That load may be incomplete, because its tags describe its whole file, and a second run would store those records.
func (f *fileLoad) findLoadByPartEnd(ctx context.Context) (client.Load, error) {
	own := &f.sample.boundaries
	loads, err := f.findLoadsWithProbes(ctx, slices.Concat(own.formatMinima(suffixMinimumTagPrefix, own.prefixMinima), own.formatMinima(partEndTagPrefix, own.prefixMinima)))
	if err != nil {
		return client.Load{}, err
	}
	for _, load := range loads {
		// A load that begins like the file may be a concurrent load of it.
		if load.Offset == 0 || load.Replaces != "" || f.hasOtherConstants(load) || f.sharesFirstRow(load) {
			continue
		}
		// A load that a follower has not finished has no sample. It counts only if it is of this log, which tail may have trimmed.
		if load.Sample == "" && !f.mayBeLoadOfOwnLog(load) {
			continue
		}
		if isFound, err := f.beginsWithPartEnd(ctx, load); isFound || err != nil {
			return load, err
		}
	}
	return client.Load{}, nil
}
