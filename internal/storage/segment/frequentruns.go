package segment

import "sort"

// rowsPerFrequentRun rows of a segment pay for one element of FrequentRuns.
const rowsPerFrequentRun = 256

// FrequentRuns lists the frequent keys that have one run, in ascending order of code. A top-k visits mostly
// these, and Runs.AppendRuns would take three cache misses for each, or decode three cold pages. It refers to a page.
type FrequentRuns []keyRun

type keyRun struct {
	code uint32
	rows RowRange
}

// ReadFrequentRuns reads one page.
func (r *Runs) ReadFrequentRuns() FrequentRuns {
	if stored := r.Key.openSection(frequentRunsSection); !stored.isAbsent() {
		return viewAs[keyRun](stored.readPage(0))
	}
	return nil
}

// SeekRun returns the only run of code, if that is listed. It drops the smaller codes from the list, so it is for ascending codes.
func (f *FrequentRuns) SeekRun(code uint32) (rows RowRange, isListed bool) {
	list, end := *f, 1
	for end < len(list) && list[end-1].code < code {
		end *= 2
	}
	list = list[sort.Search(min(end, len(list)), func(index int) bool { return list[index].code >= code }):]
	if *f = list; len(list) == 0 || list[0].code != code {
		return RowRange{}, false
	}
	return list[0].rows, true
}

// writeFrequentRuns takes the arrays of Runs, before any prediction is subtracted.
func (b *builder) writeFrequentRuns(runsBelow, firstRows, keyCounts []uint32) {
	minCount := chooseMinFrequentCount(keyCounts, b.rowCount, b.rowCount/rowsPerFrequentRun)
	var list FrequentRuns
	for code, count := range keyCounts {
		if run := runsBelow[code]; count >= minCount && runsBelow[code+1] == run+1 {
			list = append(list, keyRun{uint32(code), RowRange{firstRows[run], firstRows[run] + count}})
		}
	}
	if len(list) > 0 {
		b.output.WriteSection(newTag(b.header.keyColumn, frequentRunsSection), viewBytes(list))
	}
}
