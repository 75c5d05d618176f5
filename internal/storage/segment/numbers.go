package segment

import (
	"math"
	"slices"
	"sort"
	"sync"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/huffpack"
	"github.com/shardstat/shardstat/internal/base/prefetch"
	"github.com/shardstat/shardstat/internal/model/value"
)

const (
	// numberPageSize is the number of values in every page of a dictionary but the last. A page is a bitpack.SortedArray.
	numberPageSize = 4096
	// MaxLoadedNumbers is the largest DistinctCount for which LoadNumbers may be called.
	MaxLoadedNumbers = 1 << 21
	maxDecimalPlaces = 9
)

// numberScale maps the numbers of a dictionary to smaller ones, in the same order. Timestamps
// often have whole milliseconds, and doubles were usually written with a few decimal places.
type numberScale struct {
	// A number is base + step*stored, unless divisor is set: then it is the double stored/divisor.
	base, step int64
	divisor    float64
}

// getScale returns the scale of a column. A step of 0 means decimalPlaces.
func (h *columnHeader) getScale() numberScale {
	if h.step == 0 {
		return numberScale{divisor: math.Pow10(int(h.decimalPlaces))}
	}
	return numberScale{base: h.minNumber, step: h.step}
}

func (s numberScale) decode(stored int64) int64 {
	if s.step == 0 {
		return value.EncodeDouble(float64(stored) / s.divisor)
	}
	return s.base + s.step*stored
}

func (s numberScale) decodeAll(numbers []int64) {
	if s.step != 1 || s.base != 0 {
		for index, stored := range numbers {
			numbers[index] = s.decode(stored)
		}
	}
}

func (s numberScale) encode(number int64) int64 {
	if s.step == 0 {
		return int64(math.Round(value.DecodeDouble(number) * s.divisor))
	}
	return int64(uint64(number-s.base) / uint64(s.step))
}

// chooseScale sets the fields of getScale for the ascending numbers.
func (h *columnHeader) chooseScale(numbers []int64) {
	h.minNumber, h.maxNumber = numbers[0], numbers[len(numbers)-1]
	for ; h.valueType == value.Double && h.decimalPlaces <= maxDecimalPlaces; h.decimalPlaces++ {
		// The limit excludes NaN and infinities, whose conversion to an integer is undefined.
		scale := h.getScale()
		if !slices.ContainsFunc(numbers, func(number int64) bool {
			return !(math.Abs(value.DecodeDouble(number))*scale.divisor < 1<<53) || scale.decode(scale.encode(number)) != number
		}) {
			return
		}
	}
	step := uint64(0)
	for index := 1; index < len(numbers) && step != 1; index++ {
		for difference := uint64(numbers[index] - numbers[index-1]); difference != step && difference != 0; {
			if step == 0 {
				step = difference
			} else if difference %= step; difference != 0 {
				step, difference = difference, step
			}
		}
	}
	h.decimalPlaces, h.step = 0, int64(max(step, 1))
}

// writeNumbers writes the dictionary of a number column.
func (b *builder) writeNumbers(column *draftColumn) {
	numbers := column.numbers
	if len(numbers) == 0 {
		return
	}
	column.chooseScale(numbers)
	tag, scale, encodePage := newTag(column.id, numbersSection), column.getScale(), appendPackedNumbers
	if !b.options.IsTransient && b.rowCount >= minCompressedRows && len(numbers) >= numberPageSize && hasSmallGaps(numbers, scale) {
		tag, encodePage = tag|compressedFlag, new(gapEncoder).appendPage
	}
	pages, scaled := b.output.AddSection(tag), make([]int64, min(len(numbers), numberPageSize))
	var page []byte
	for chunk := range slices.Chunk(numbers, numberPageSize) {
		for index, number := range chunk {
			scaled[index] = scale.encode(number)
		}
		page = encodePage(page[:0], scaled[:len(chunk)])
		pages.AddPage(page)
	}
	pages.Flush()
	b.writeNumberFences(column)
}

func appendPackedNumbers(page []byte, numbers []int64) []byte {
	packed := bitpack.PackSorted(numbers)
	return append(append(page, viewBytes(packed.Blocks)...), viewBytes(packed.Words)...)
}

// hasSmallGaps reports whether nearly all differences between the scaled numbers are at most bitpack.MaxValue.
func hasSmallGaps(numbers []int64, scale numberScale) bool {
	low, high := scale.encode(numbers[len(numbers)/100]), scale.encode(numbers[len(numbers)*99/100])
	const margin = 16
	return uint64(high-low)/uint64(len(numbers)) < bitpack.MaxValue/margin
}

// gapEncoder writes compressed pages of a dictionary. A page is a count, as many large gaps, and
// a huffpack page of the gap before each number, which is 0 for a large one. The first number is a gap after 0.
type gapEncoder struct {
	encoder huffpack.Encoder
	gaps    [numberPageSize]uint32
}

func (e *gapEncoder) appendPage(page []byte, numbers []int64) []byte {
	prefix, previous := []int64{0}, int64(0)
	for index, number := range numbers {
		if e.gaps[index] = uint32(number - previous); uint64(number-previous)-1 >= bitpack.MaxValue {
			e.gaps[index], prefix = 0, append(prefix, number-previous)
		}
		previous = number
	}
	prefix[0] = int64(len(prefix) - 1)
	return e.encoder.Append(append(page, viewBytes(prefix)...), e.gaps[:len(numbers)], huffpack.Identity)
}

// decodeGaps sets the stored numbers of a compressed page. gaps is a buffer of the same length.
func decodeGaps(data []byte, gaps []uint32, numbers []int64) error {
	prefix := viewAs[int64](data)
	largeGaps := prefix[1:][:prefix[0]]
	if err := huffpack.Decode(data[8*(1+len(largeGaps)):], gaps); err != nil {
		return err
	}
	number := int64(0)
	for index, gap := range gaps {
		if number += int64(gap); gap == 0 {
			number, largeGaps = number+largeGaps[0], largeGaps[1:]
		}
		numbers[index] = number
	}
	return nil
}

// numberBuffers replaces a local array, which would escape to the heap and be several times the size of the decoded page.
var numberBuffers = sync.Pool{New: func() any { return new([numberPageSize]int64) }}

func decodeGapPage(data []byte, gaps []uint32) (*bitpack.SortedArray, int, error) {
	buffer := numberBuffers.Get().(*[numberPageSize]int64)
	defer numberBuffers.Put(buffer)
	numbers := buffer[:len(gaps)]
	if err := decodeGaps(data, gaps, numbers); err != nil {
		return nil, 0, err
	}
	packed := bitpack.PackSorted(numbers)
	return &packed, len(viewBytes(packed.Blocks)) + len(viewBytes(packed.Words)), nil
}

func (c *Column) readNumberPage(pageIndex int) bitpack.SortedArray {
	size := min(c.DistinctCount-pageIndex*numberPageSize, numberPageSize)
	if c.numbers.isCompressed {
		return *readCompressedPage(c.numbers, pageIndex, size, decodeGapPage)
	}
	data, end := c.numbers.readPage(pageIndex), bitpack.CountSortedBlocks(size)*int(unsafe.Sizeof(bitpack.SortedBlock{}))
	return bitpack.SortedArray{Blocks: viewAs[bitpack.SortedBlock](data[:end]), Words: viewAs[uint64](data[end:])}
}

// GetNumberBounds returns the smallest and the largest physical int64 of a column that has a number. It reads no page.
func (c *Column) GetNumberBounds() (minNumber, maxNumber int64) {
	return c.header.minNumber, c.header.maxNumber
}

// GetNumber returns the physical int64 of a non-NULL code.
func (c *Column) GetNumber(code uint32) int64 {
	page := c.readNumberPage(int(code / numberPageSize))
	return c.scale.decode(page.Get(int(code % numberPageSize)))
}

func (c *Column) findNumber(number int64) (code int, found bool) {
	switch {
	case number <= c.header.minNumber:
		return 0, number == c.header.minNumber
	case number > c.header.maxNumber:
		return c.DistinctCount, false
	}
	pageIndex := c.findNumberPage(number)
	page, first := c.readNumberPage(pageIndex), pageIndex*numberPageSize
	size := min(c.DistinctCount-first, numberPageSize)
	offset := sort.Search(size, func(offset int) bool { return c.scale.decode(page.Get(offset)) >= number })
	return first + offset, offset < size && c.scale.decode(page.Get(offset)) == number
}

// DecodeNumbers sets numbers to the physical int64 of the non-NULL codes from
// firstCode on, which is a multiple of bitpack.SortedBlockSize.
func (c *Column) DecodeNumbers(firstCode int, numbers []int64) {
	for scale := c.scale; len(numbers) > 0; {
		page, offset := c.readNumberPage(firstCode/numberPageSize), firstCode%numberPageSize
		chunk := numbers[:min(len(numbers), numberPageSize-offset)]
		if scale.step == 1 {
			page.DecodeAndAdd(offset, scale.base, chunk)
		} else {
			page.Decode(offset, chunk)
			scale.decodeAll(chunk)
		}
		firstCode, numbers = firstCode+len(chunk), numbers[len(chunk):]
	}
}

// LoadNumbers returns the physical int64 of each code, with 0 for NULL. The page cache keeps the result
// like a page, so the caller must not change it, nor keep it beyond its current round. See MaxLoadedNumbers.
func (c *Column) LoadNumbers() []int64 {
	if c.DistinctCount == 0 {
		return []int64{0}
	}
	numbers, err := c.caches.numbers.Load(c.segment.file.GetOwner(), c.segment.access, func() (_ []int64, _ int, err error) {
		defer RecoverReadError(&err)
		numbers := make([]int64, c.DistinctCount+1)
		c.decodeDictionary(numbers[:c.DistinctCount])
		return numbers, 8 * cap(numbers), nil
	})
	RaiseReadError(err)
	return numbers
}

// decodeDictionary is DecodeNumbers for all codes. It reads the pages together, and caches no decoded form of them.
func (c *Column) decodeDictionary(numbers []int64) {
	pageIndexes := make([]int, c.numbers.pages.CountPages())
	for index := range pageIndexes {
		pageIndexes[index] = index
	}
	pages, err := c.numbers.pages.ReadPages(c.numbers.access, pageIndexes)
	if RaiseReadError(err); !c.numbers.isCompressed {
		c.DecodeNumbers(0, numbers)
		return
	}
	gaps := make([]uint32, numberPageSize)
	for index, data := range pages {
		chunk := numbers[index*numberPageSize : min((index+1)*numberPageSize, len(numbers))]
		RaiseReadError(decodeGaps(data, gaps[:len(chunk)], chunk))
		c.scale.decodeAll(chunk)
	}
}

// PrefetchNumbers reads the whole dictionary of a number column in parallel, unless the result of LoadNumbers is cached.
func (c *Column) PrefetchNumbers() {
	if c.DistinctCount > 0 && !c.areNumbersLoaded() {
		c.numbers.prefetchAllPages()
	}
}

// ReadNumbers sets numbers[i] to the physical int64 of codes[i], or to 0 for NULL. It is for few
// codes: reading a share of a dictionary at random costs more than LoadNumbers.
func (c *Column) ReadNumbers(codes []uint32, numbers []int64) {
	if c.DistinctCount > 0 {
		if dictionary, isLoaded := c.caches.numbers.Find(c.segment.access); isLoaded {
			for index, code := range codes {
				numbers[index] = dictionary[code]
			}
			return
		}
	}
	c.prefetchIfCold(codes)
	// A number takes a chain of cache misses: its page, its block and its bits. Those of a batch overlap.
	const batchSize = 32
	for len(codes) > 0 {
		var pages [batchSize]bitpack.SortedArray
		var indexes [batchSize]int
		count, end := 0, 0
		for ; end < len(codes) && count < batchSize; end++ {
			if code := codes[end]; code != c.GetNullCode() && (end == 0 || code != codes[end-1]) {
				pages[count], indexes[count] = c.readNumberPage(int(code/numberPageSize)), int(code%numberPageSize)
				prefetch.LoadElement(pages[count].Blocks, indexes[count]/bitpack.SortedBlockSize)
				count++
			}
		}
		var distinct [batchSize]int64
		for position := range count {
			distinct[position] = pages[position].Get(indexes[position])
		}
		position := -1
		for index, code := range codes[:end] {
			if numbers[index] = 0; code != c.GetNullCode() {
				if index == 0 || code != codes[index-1] {
					position++
				}
				numbers[index] = c.scale.decode(distinct[position])
			}
		}
		codes, numbers = codes[end:], numbers[end:]
	}
}

// prefetchIfCold loads the pages of all codes at once if that of the last one is not cached. One by one, each would wait for the disk.
func (c *Column) prefetchIfCold(codes []uint32) {
	if len(codes) < 2 || c.DistinctCount <= numberPageSize ||
		c.numbers.pages.IsAnyFormCached(c.numbers.access, min(int(codes[len(codes)-1]), c.DistinctCount-1)/numberPageSize) {
		return
	}
	c.numbers.prefetchPages(c.listColdNumberPages(codes))
}
