package loader

const (
	// maxCountedRecords bounds the distinct records that are counted. One that first occurs after as many others is rare.
	maxCountedRecords = 4096
	// maxWindowProbability bounds the probability that a file with the same frequencies has a given improbable window anywhere.
	maxWindowProbability = 1.0 / (1 << 24)
)

// window is a run of sampleWindowRecords records. recordHashes is zero if the window was decoded from a tag.
type window struct {
	hash         uint64
	recordHashes [sampleWindowRecords]uint64
}

// recordFrequencies counts the occurrences of a file's records. It never overestimates a count.
type recordFrequencies struct {
	recordCount float64
	countByHash map[uint64]float64
}

func (f *recordFrequencies) addHash(hash uint64) {
	if f.recordCount++; len(f.countByHash) < maxCountedRecords || f.countByHash[hash] > 0 {
		f.countByHash[hash]++
	}
}

// isImprobable reports whether each record of run occurs once in the file, or a file of as many
// independent records with these frequencies would have run with at most maxWindowProbability.
func (f *recordFrequencies) isImprobable(run window) bool {
	probability, isUnique := f.recordCount, true
	for _, hash := range run.recordHashes {
		count := max(1, f.countByHash[hash])
		probability, isUnique = probability*count/max(1, f.recordCount), isUnique && count == 1
	}
	return isUnique || probability <= maxWindowProbability
}
