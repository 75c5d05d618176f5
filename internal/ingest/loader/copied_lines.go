package loader

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/overlap"
	"github.com/shardstat/shardstat/internal/model/batch"
)

// Both files of a proven rotation may have an equal line, because a client may send one request twice in a second. Apache logs the
// start time of a request when it ends, and nginx may buffer lines, so that second can be any. A command such as cat, tail or grep
// gives both files equal lines too. One line does not tell the two causes apart, but a copy also keeps the arrangement of its lines.

// maxComparedLineCount bounds the memory of a lineSequence to 320 MB.
const maxComparedLineCount = 8 << 20

var errTooManyLines = errors.New("the seconds that both files have contain too many lines to compare their order")

// sequenceLine is one record of a file.
type sequenceLine struct {
	hash int64
	// second is the beginning of the record's second, in Unix microseconds. index is its position among all records of its file.
	second, index int64
	// twinIndex is the index of the equal line in the other file. It is valid if isUnique is set.
	twinIndex int64
	// isShared is set if the other file has an equal line, and isUnique if neither file has a further one.
	isShared, isUnique bool
	// isLate is set if the line follows one of a later second.
	isLate bool
}

// lineSequence has the lines of one file that belong to the seconds which another file has too, in the order of the file.
type lineSequence struct {
	lines []sequenceLine
	// recordCount, newestSecond and hasLateLine cover the whole file.
	recordCount, newestSecond int64
	hasLateLine               bool
	// unstoredIndex is the index of the first record that is not stored yet.
	unstoredIndex int64
}

// addRecords appends the records of scan, and keeps those whose second isSelected accepts.
func (s *lineSequence) addRecords(ctx context.Context, table *destination, scan overlap.Scan, isSelected func(second int64) bool) error {
	err := scan(ctx, func(records *batch.Batch) error {
		times := table.findTimes(records)
		if times == nil {
			return errors.New("the records have no time")
		}
		for row, hash := range records.GetLineHashes() {
			second := getSecond(times.Numbers[row]).Oldest
			isLate := s.recordCount > 0 && second < s.newestSecond
			if isSelected(second) {
				s.lines = append(s.lines, sequenceLine{hash: hash, second: second, index: s.recordCount, isLate: isLate})
			}
			s.hasLateLine = s.hasLateLine || isLate
			s.recordCount, s.newestSecond = s.recordCount+1, max(s.newestSecond, second)
		}
		if len(s.lines) > maxComparedLineCount {
			return errTooManyLines
		}
		return nil
	})
	s.unstoredIndex = s.recordCount
	return err
}

// rotatedPair is the two files of a proven rotation. Only one of them has unstored lines.
type rotatedPair struct {
	older, newer *lineSequence
	// isRotationSecond accepts the seconds in which the older file ends and the newer one begins.
	isRotationSecond func(second int64) bool
}

// hasCopiedLines reports whether an unstored line is part of an arrangement that both files have. The arrangements are:
//
//  1. The last two lines of the older file, or the first two of the newer one, follow each other in the other file too.
//     If the older file has no late line, its last line suffices where that is a late line of the newer one.
//  2. A second has exactly the same lines in both files.
//  3. Two lines follow each other in both files.
//  4. Consecutive lines of one file are all in the other. They span three seconds, or the older file has no late line.
//
// Only the first applies to the seconds of the rotation, in which the requests of a busy log repeat most.
// A line that occurs twice in one file comes from a client that repeats itself, so only the second counts it.
func (p rotatedPair) hasCopiedLines() bool {
	hasEqualSecond := p.matchLines()
	return hasEqualSecond || p.hasCopiedRun(p.older, p.newer) || p.hasCopiedRun(p.newer, p.older)
}

// matchLines sets the fields that relate each line to the other file. It reports whether the files have arrangement 2.
func (p rotatedPair) matchLines() (hasEqualSecond bool) {
	older, newer := p.older.lines, p.newer.lines
	compareLines := func(a, b sequenceLine) int {
		return cmp.Or(cmp.Compare(a.second, b.second), cmp.Compare(a.hash, b.hash))
	}
	slices.SortFunc(older, compareLines)
	slices.SortFunc(newer, compareLines)
	cutEqualLines := func(lines []sequenceLine, first sequenceLine) (equal, rest []sequenceLine) {
		count := 0
		for count < len(lines) && compareLines(lines[count], first) == 0 {
			count++
		}
		return lines[:count], lines[count:]
	}
	isDifferent, hasUnstoredLine := map[int64]bool{}, map[int64]bool{}
	for len(older) > 0 || len(newer) > 0 {
		var first sequenceLine
		if len(newer) == 0 || (len(older) > 0 && compareLines(older[0], newer[0]) < 0) {
			first = older[0]
		} else {
			first = newer[0]
		}
		var inOlder, inNewer []sequenceLine
		inOlder, older = cutEqualLines(older, first)
		inNewer, newer = cutEqualLines(newer, first)
		if len(inOlder) != len(inNewer) {
			isDifferent[first.second] = true
		}
		if isInOlder, isInNewer := p.older.markLines(inOlder, inNewer), p.newer.markLines(inNewer, inOlder); isInOlder || isInNewer {
			hasUnstoredLine[first.second] = true
		}
	}
	for _, sequence := range []*lineSequence{p.older, p.newer} {
		slices.SortFunc(sequence.lines, func(a, b sequenceLine) int { return cmp.Compare(a.index, b.index) })
	}
	for second := range hasUnstoredLine {
		hasEqualSecond = hasEqualSecond || (!isDifferent[second] && !p.isRotationSecond(second))
	}
	return hasEqualSecond
}

// markLines records that the other file has twins for lines, which are equal. It reports whether one of lines is unstored.
func (s *lineSequence) markLines(lines, twins []sequenceLine) (hasUnstoredLine bool) {
	for index := range lines {
		line := &lines[index]
		if line.isShared, line.isUnique = len(twins) > 0, len(twins) == 1 && len(lines) == 1; line.isUnique {
			line.twinIndex = twins[0].index
		}
		hasUnstoredLine = hasUnstoredLine || line.index >= s.unstoredIndex
	}
	return hasUnstoredLine
}

// hasCopiedRun reports whether consecutive lines of own have arrangement 1, 3 or 4.
func (p rotatedPair) hasCopiedRun(own, other *lineSequence) bool {
	// run has the unique lines since the last line that other lacks, without those of the rotation's seconds.
	var run []sequenceLine
	var previous sequenceLine
	for _, line := range own.lines {
		isAdjacent := line.index == previous.index+1
		if !isAdjacent || !line.isShared {
			run = run[:0]
		}
		isUnstored := line.index >= own.unstoredIndex || line.twinIndex >= other.unstoredIndex
		if own == p.newer && isUnstored && line.isLate && line.isUnique && line.twinIndex == other.recordCount-1 && !other.hasLateLine {
			return true
		}
		if isAdjacent && isUnstored && line.isUnique && previous.isUnique && line.twinIndex == previous.twinIndex+1 {
			isAtRotation := (own == p.older && line.index == own.recordCount-1) || (own == p.newer && previous.index == 0)
			if isAtRotation || !p.isRotationSecond(line.second) || !p.isRotationSecond(previous.second) {
				return true
			}
		}
		if previous = line; !line.isUnique || p.isRotationSecond(line.second) {
			continue
		}
		if run = append(run, line); len(run) > 1 && isUnstored && (!p.older.hasLateLine || spansThreeSeconds(run)) {
			return true
		}
	}
	return false
}

// spansThreeSeconds reports whether the second before that of the last line is strictly inside run.
func spansThreeSeconds(run []sequenceLine) bool {
	first, middle, last := run[0], run[len(run)-2], run[len(run)-1]
	return first.second < middle.second && middle.second < last.second
}

// findCopiedLines applies rotatedPair.hasCopiedLines to near and the file, whose unstored records are those of scan.
// isDecided is false if the lines of near are in no file, or are too many.
func (f *fileLoad) findCopiedLines(ctx context.Context, view inputView, scan overlap.Scan, near neighbor) (hasCopy, isDecided bool, _ error) {
	files := f.openFilesOfLoad(near.load, f.log.path)
	defer files.close()
	isInPass, isInBoth := map[int64]bool{}, map[int64]bool{}
	var own, other lineSequence
	err := new(lineSequence).addRecords(ctx, &f.table, scan, func(second int64) bool {
		isInPass[second] = true
		return false
	})
	if err == nil {
		err = other.addRecords(ctx, &f.table, f.newRemainingLinesScan(files, near.load), func(second int64) bool {
			if isInPass[second] {
				isInBoth[second] = true
			}
			return isInPass[second]
		})
	}
	isSelected := func(second int64) bool { return isInBoth[second] }
	if err == nil && f.stored.Offset > 0 {
		err = own.addRecords(ctx, &f.table, f.newScan(f.file, view, &f.head, scanRange{endOffset: f.stored.Offset, skipsBadRecords: true}), isSelected)
	}
	storedCount := own.recordCount
	if err == nil {
		err = own.addRecords(ctx, &f.table, scan, isSelected)
	}
	if own.unstoredIndex = storedCount; err != nil {
		return false, false, ctx.Err()
	}
	pair := rotatedPair{older: &other, newer: &own, isRotationSecond: func(second int64) bool { return near.isRotationTime(getSecond(second)) }}
	if near.isSuccessor {
		pair.older, pair.newer = &own, &other
	}
	return pair.hasCopiedLines(), true, nil
}

// newRemainingLinesScan returns the records of load that files still have. The copy of a copytruncate lacks
// the lines that a follower has read after it, but nobody can copy a line that is in no file either.
func (f *fileLoad) newRemainingLinesScan(files logFiles, load client.Load) overlap.Scan {
	return func(ctx context.Context, yield func(*batch.Batch) error) error {
		err := f.scanLoad(ctx, files, load, yield)
		if errors.Is(err, errRewritten) && !slices.ContainsFunc(files, func(file *logFile) bool { return file.hasWholeLoad }) {
			return nil
		}
		return err
	}
}
