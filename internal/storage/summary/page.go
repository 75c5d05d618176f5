package summary

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// sectionKind says what a section holds. Every page but those of the metadata and the key filter is varints in one zstd frame.
type sectionKind uint8

const (
	metadataSection sectionKind = iota
	clustersSection
	// totalsSection exists per period and level.
	totalsSection
	// keyListsSection exists per metric, and has one page for each group with a list.
	keyListsSection
	// The sections of histograms exist per period and column. The index has one page for each group with a histogram.
	histogramIndexSection
	histogramValuesSection
	// usedBucketsSection has one page for each group with a BucketSet.
	usedBucketsSection
	// keyFilterSection is optional.
	keyFilterSection
)

func newTag(kind sectionKind, periodIndex, variant int) pagefile.Tag {
	return pagefile.Tag(kind)<<48 | pagefile.Tag(periodIndex)<<32 | pagefile.Tag(variant)
}

var getDecoder = sync.OnceValue(func() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil) // Only an invalid option fails.
	return decoder
})

// newEncoder adds no checksum, because the page file has its own.
func newEncoder() (*zstd.Encoder, error) {
	return zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(256<<10))
}

func (b *builder) compressPage(payload []byte) []byte {
	b.yield()
	return b.encoder.EncodeAll(payload, nil)
}

// readPage returns the cached result of decode, which also gives the heap bytes that its result keeps alive.
func readPage[T any](s *Summary, tag pagefile.Tag, pageIndex int, decode func(*wire.Reader) (T, int)) (T, error) {
	return pagefile.ReadDecoded(s.file.FindSection(tag), s.access, pageIndex, func(data []byte) (decoded T, costBytes int, err error) {
		payload, err := getDecoder().DecodeAll(data, nil)
		if err == nil {
			reader := wire.NewReader(payload)
			decoded, costBytes = decode(reader)
			err = reader.Finish()
		}
		if err != nil {
			err = fmt.Errorf("page %d of section %#x of a summary: %w", pageIndex, tag, err)
		}
		return decoded, costBytes, err
	})
}

// findGroupPage returns the last page of a section that starts at or before group, or -1.
func (s *Summary) findGroupPage(tag pagefile.Tag, group Group) (pageIndex int, isFirst bool) {
	if pageIndex, isFirst = slices.BinarySearch(s.firstGroups[tag], group); isFirst {
		return pageIndex, true
	}
	return pageIndex - 1, false
}

// groupSectionWriter writes a section whose pages are in ascending order of group.
type groupSectionWriter struct {
	*builder
	tag   pagefile.Tag
	pages *pagefile.SectionWriter
}

func (b *builder) addGroupSection(tag pagefile.Tag) groupSectionWriter {
	return groupSectionWriter{builder: b, tag: tag, pages: b.output.AddSection(tag)}
}

func (w groupSectionWriter) addPage(firstGroup Group, payload []byte) {
	w.pages.AddPage(w.compressPage(payload))
	w.firstGroups[w.tag] = append(w.firstGroups[w.tag], firstGroup)
}
