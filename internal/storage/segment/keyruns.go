package segment

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
)

// KeyRuns is the runs of several keys. Those of the i-th key end before Runs[Ends[i]].
type KeyRuns struct {
	Runs []RowRange
	Ends []int
}

// pageCursor reads an Array at ascending indexes, and looks each page up once.
type pageCursor struct {
	array *Array
	page  bitpack.Array
	// endIndex is the first index after page.
	endIndex int
}

func (c *pageCursor) seek(index int) {
	if index >= c.endIndex || index < c.endIndex-PageValues {
		c.page, c.endIndex = c.array.ReadPage(index/PageValues), (index/PageValues+1)*PageValues
	}
}

func (c *pageCursor) get(index int) uint32 {
	c.seek(index)
	return c.page.Get(int(uint(index) % PageValues))
}

// unpackBlock decodes the block that contains index.
func (c *pageCursor) unpackBlock(index int, values *[bitpack.BlockSize]uint32) {
	c.seek(index)
	c.page.Unpack(index%PageValues/bitpack.BlockSize, values[:])
}

// ListRuns replaces the contents of output by what AppendRuns returns for each of the ascending codes.
func (r *Runs) ListRuns(codes []uint32, output *KeyRuns) {
	keys, runCount := r.indexKeys(codes)
	runs, ends := slices.Grow(output.Runs[:0], runCount), slices.Grow(output.Ends[:0], len(codes))
	firstRows, lengths := pageCursor{array: &r.firstRows}, pageCursor{array: &r.lengths}
	var firstBlock, lengthBlock [bitpack.BlockSize]uint32
	for _, key := range keys {
		if key.listedRun.End > 0 {
			runs = append(runs, key.listedRun)
		} else if key.endRun-key.startRun == 1 {
			first := firstRows.get(int(key.startRun)) + key.prediction
			runs, key.startRun = append(runs, RowRange{first, first + 1 + key.duplicates}), key.endRun
		}
		for run := key.startRun; run < key.endRun; run++ {
			if run == key.startRun || run%bitpack.BlockSize == 0 {
				firstRows.unpackBlock(int(run), &firstBlock)
				lengths.unpackBlock(int(run), &lengthBlock)
			}
			first := firstBlock[run%bitpack.BlockSize] + key.prediction
			runs = append(runs, RowRange{first, first + lengthBlock[run%bitpack.BlockSize]})
		}
		ends = append(ends, len(runs))
	}
	output.Runs, output.Ends = runs, ends
}

// keyIndex locates the runs of one key. It has listedRun if the key is among the FrequentRuns, and otherwise the other fields.
type keyIndex struct {
	listedRun RowRange
	// The key has the elements of firstRows in [startRun, endRun), and duplicates more rows than one.
	startRun, endRun, prediction, duplicates uint32
}

func (r *Runs) indexKeys(codes []uint32) (keys []keyIndex, runCount int) {
	keys = make([]keyIndex, len(codes))
	var frequent FrequentRuns
	if r.Key.openSection(frequentRunsSection).isWorthReading(len(codes)) {
		frequent = r.ReadFrequentRuns()
	}
	var unlisted []uint32
	for index, code := range codes {
		var isListed bool
		if keys[index].listedRun, isListed = frequent.SeekRun(code); !isListed {
			unlisted = append(unlisted, code)
		}
	}
	r.runsBelow.prefetchValues(unlisted)
	r.Key.PrefetchCounts(unlisted)
	runsBelow, duplicatesBelow := pageCursor{array: &r.runsBelow}, pageCursor{array: &r.Key.duplicatesBelow}
	startRuns := unlisted[:0]
	for index, code := range codes {
		key := &keys[index]
		if key.listedRun.End > 0 {
			runCount++
			continue
		}
		below := duplicatesBelow.get(int(code))
		key.startRun, key.endRun, key.duplicates = runsBelow.get(int(code)), runsBelow.get(int(code)+1), duplicatesBelow.get(int(code)+1)-below
		if r.MinKeyCount == 1 {
			key.startRun, key.endRun, key.prediction = key.startRun+code, key.endRun+code+1, code+below-uint32(r.RowCount)
		}
		if runCount += int(key.endRun - key.startRun); key.startRun < key.endRun {
			startRuns = append(startRuns, key.startRun)
		}
	}
	r.firstRows.prefetchValues(startRuns)
	return keys, runCount
}
