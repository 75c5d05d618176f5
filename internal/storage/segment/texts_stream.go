package segment

import (
	"errors"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/textpack"
)

// TextStream is a scan of more texts than the page cache should hold. It reads ahead of its caller, and past the cache.
type TextStream struct {
	// Column is not slim.
	Column *Column
	// Ranges are ascending and disjoint. Each starts at a multiple of textpack.BucketSize.
	Ranges []bitpack.Range
	// FinishRange is called after all texts of each of Ranges, in order.
	FinishRange func(codes bitpack.Range)
	// MaybeSkipBlock, if set, is called with a common prefix of the texts of each block. If it returns true, ScanBlocks does not decode them.
	MaybeSkipBlock func(codes bitpack.Range, prefix []byte) bool
}

// ScanBlocks is Column.ScanTextBlocks for each range. It returns false once visit does.
func (s TextStream) ScanBlocks(visit func(TextBlock) bool) (isComplete bool) {
	buffer := textBlockBuffers.Get().(*textBlockBuffer)
	defer textBlockBuffers.Put(buffer)
	var first, last []byte
	return s.scanPages(func(page *textPage, startCode, endCode int) bool {
		if s.MaybeSkipBlock == nil {
			return page.scanBlocks(startCode, endCode, buffer, visit)
		}
		first, _ = page.AppendText(first[:0], startCode-page.firstCode)
		for code := startCode; code < endCode; code, first, last = code+TextBlockSize, last, first {
			// The first text of the next block starts a bucket, so it is cheaper to decode than the last of this one.
			blockEnd := min(code+TextBlockSize, endCode)
			last, _ = page.AppendText(last[:0], min(blockEnd, endCode-1)-page.firstCode)
			codes, prefix := bitpack.Range{Min: uint32(code), Max: uint32(blockEnd - 1)}, first[:textpack.CountCommonPrefix(first, last)]
			if !s.MaybeSkipBlock(codes, prefix) && !page.scanBlocks(code, blockEnd, buffer, visit) {
				return false
			}
		}
		return true
	})
}

// MatchSuffixes calls report with the code of each text that matcher finds. It decodes few texts.
func (s TextStream) MatchSuffixes(matcher *textpack.SuffixMatcher, report func(code int)) {
	indexes := make([]int, 0, textpack.MaxMatchedTexts)
	s.scanPages(func(page *textPage, startCode, endCode int) bool {
		for code := startCode; code < endCode; code += textpack.MaxMatchedTexts {
			for _, index := range matcher.AppendMatches(indexes, page.Page, (code-page.firstCode)/textpack.BucketSize, min(endCode-code, textpack.MaxMatchedTexts)) {
				report(page.firstCode + index)
			}
		}
		return true
	})
}

var errStreamStopped = errors.New("the caller has stopped the stream of texts")

// scanPages calls visit with the codes that each page has of each range. It returns false once visit does.
func (s TextStream) scanPages(visit func(page *textPage, startCode, endCode int) bool) (isComplete bool) {
	c, ranges, nextCode := s.Column, s.Ranges, 0
	var chunkIndexes, pageIndexes []int
	for _, codes := range ranges {
		for nextCode = max(nextCode, int(codes.Min)); nextCode <= int(codes.Max); {
			chunkIndex, pageIndex, page := c.locateText(nextCode)
			chunkIndexes, pageIndexes, nextCode = append(chunkIndexes, chunkIndex), append(pageIndexes, pageIndex), page.endCode
		}
	}
	c.texts.tables.prefetchPages(slices.Compact(chunkIndexes))
	nextCode = 0
	err := c.texts.pages.pages.StreamPages(c.texts.pages.access, pageIndexes, func(_ int, data []byte) error {
		chunkIndex, _, page := c.locateText(max(nextCode, int(ranges[0].Min)))
		page.Table, page.Data, nextCode = c.readTextTable(chunkIndex), data, page.endCode
		for ; len(ranges) > 0 && int(ranges[0].Min) < page.endCode; ranges = ranges[1:] {
			if !visit(&page, max(int(ranges[0].Min), page.firstCode), min(int(ranges[0].Max)+1, page.endCode)) {
				return errStreamStopped
			}
			if int(ranges[0].Max) >= page.endCode {
				break
			}
			s.FinishRange(ranges[0])
		}
		return nil
	})
	if !errors.Is(err, errStreamStopped) {
		RaiseReadError(err)
	}
	return err == nil
}
