package loader

import (
	"slices"

	"github.com/shardstat/shardstat/client"
)

const (
	prefixMinimumTagPrefix = "H"
	suffixMinimumTagPrefix = "T"
	// maxMinimumCount bounds the stored minima of each kind. A file of n records has about ln(n).
	maxMinimumCount = 20
)

// boundaries recognizes a file that begins with the last records of another, however few. The smallest window
// hash of the common part is the minimum of a suffix of the earlier file, and of a prefix of the later one.
type boundaries struct {
	// Both are ascending, so they end with the hash of the first and of the last window.
	prefixMinima, suffixMinima []uint64
}

func newBoundaries(tags []string) boundaries {
	return boundaries{prefixMinima: newSketch(prefixMinimumTagPrefix, tags).listHashes(), suffixMinima: newSketch(suffixMinimumTagPrefix, tags).listHashes()}
}

// addWindow omits a window with equal records, which a client that repeats its request may also leave in the next file.
func (b *boundaries) addWindow(hash uint64, recordHashes []uint64) {
	for index, recordHash := range recordHashes {
		if slices.Contains(recordHashes[:index], recordHash) {
			return
		}
	}
	if len(b.prefixMinima) == 0 || hash < b.prefixMinima[0] {
		b.prefixMinima = slices.Insert(b.prefixMinima, 0, hash)
	}
	for len(b.suffixMinima) > 0 && b.suffixMinima[len(b.suffixMinima)-1] >= hash {
		b.suffixMinima = b.suffixMinima[:len(b.suffixMinima)-1]
	}
	b.suffixMinima = append(b.suffixMinima, hash)
}

func formatMinima(tagPrefix string, minima []uint64) (tags []string) {
	for _, hash := range minima[max(0, len(minima)-maxMinimumCount):] {
		tags = append(tags, (&sketch{tagPrefix: tagPrefix}).formatTag(hash))
	}
	return tags
}

func (b *boundaries) listTags() []string {
	return slices.Concat(formatMinima(prefixMinimumTagPrefix, b.prefixMinima), formatMinima(suffixMinimumTagPrefix, b.suffixMinima))
}

// listProbes returns the tags of which a load has one if it ends with the file's first records, or begins with its last.
func (b *boundaries) listProbes() []string {
	return slices.Concat(formatMinima(suffixMinimumTagPrefix, b.prefixMinima), formatMinima(prefixMinimumTagPrefix, b.suffixMinima))
}

// overlapsLoad does not count a load that ends like the file, because unrelated files may have one trailer.
func (b *boundaries) overlapsLoad(load client.Load) bool {
	return hasAnyTag(load, b.listProbes()) && !hasAnyTag(load, formatMinima(suffixMinimumTagPrefix, b.suffixMinima[len(b.suffixMinima)-1:]))
}

// listBoundaryProbes returns none for a followed file, which rotation does not make overlap, or one whose windows recur by chance.
func (f *fileLoad) listBoundaryProbes() []string {
	if f.isFollowed || !f.sample.hasDistinctiveRecords() {
		return nil
	}
	return f.sample.boundaries.listProbes()
}
