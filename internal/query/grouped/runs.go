package grouped

// runList is the runs of equal codes in a sequence. Run i has the code codes[i], and ends before the index ends[i].
type runList struct {
	codes, ends []uint32
}

// load replaces the list by the runs of sequence, which is not empty. It has no branch, because the end of a run is unpredictable.
func (l *runList) load(sequence []uint32) {
	codes, ends := resize(l.codes, len(sequence)), resize(l.ends, len(sequence))
	last, previous := 0, sequence[0]
	for index, code := range sequence {
		last += int(-(code ^ previous) >> 31) // Codes are below 1<<31, so the sign is set if they differ.
		codes[last], ends[last], previous = code, uint32(index+1), code
	}
	l.codes, l.ends = codes[:last+1], ends[:last+1]
}

func (l *runList) getStart(run int) uint32 {
	if run == 0 {
		return 0
	}
	return l.ends[run-1]
}

func findRunEnd(codes []uint32, start int) int {
	end := start + 1
	for end < len(codes) && codes[end] == codes[start] {
		end++
	}
	return end
}

// maxLoadedCodes bounds the memory of a runList, unless one run is longer.
const maxLoadedCodes = 1024

// findChunkEnd returns the end of some whole runs from start on, for a runList.
func findChunkEnd(codes []uint32, start int) int {
	return findRunEnd(codes, min(start+maxLoadedCodes, len(codes))-1)
}
