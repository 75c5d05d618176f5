package grouped

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/wire"
)

// combination is the merge or the finalization of some reports.
type combination struct {
	*Operator
	subrequests []subrequest
	pieceCount  int
	isFinal     bool
}

// combineReports returns pieceCount reports. Large inputs are divided into shares of consecutive subrequests, which run in parallel.
func (o *Operator) combineReports(reports [][]byte, pieceCount int, isFinal bool) ([][]byte, error) {
	const minShareBytes, sharesPerThread = 64 << 10, 8
	buffers := acquireWorkspace()
	subrequests, err := buffers.decodeSubrequests(o.Subrequests)
	if err != nil {
		return nil, err
	}
	groupKeys := sharedMemory{ctx: o.Context}
	defer groupKeys.release()
	if err := groupKeys.addBuffers(buffers.arena); err != nil {
		return nil, err
	}
	c, shareCount := &combination{o, subrequests, pieceCount, isFinal}, 1
	if o.Parallelism > 1 {
		shareCount = max(1, min(countReportBytes(reports)/minShareBytes, sharesPerThread*o.Parallelism, len(subrequests)))
	}
	getStart := func(share int) int { return share * len(subrequests) / shareCount }
	// Each share starts with the readers at its first subrequest.
	readers := make([]reportReader, shareCount*len(reports))
	for index, report := range reports {
		reader := newReportReader(report)
		for share := range shareCount {
			for share > 0 && reader.section != nil && reader.index < o.FirstIndex+getStart(share) {
				reader.advance()
			}
			readers[share*len(reports)+index] = reader
		}
	}
	shares := make([][][]byte, shareCount)
	if err := cpu.ForEach(o.Context, shareCount, o.Parallelism, func(share int) (err error) {
		shares[share], err = c.combineShare(readers[share*len(reports):][:len(reports)], getStart(share), getStart(share+1))
		return err
	}); err != nil {
		return nil, err
	}
	buffers.release()
	return c.joinShares(shares)
}

// combineShare returns the pieces for the subrequests with the offsets in [start, end).
func (c *combination) combineShare(readers []reportReader, start, end int) ([][]byte, error) {
	buffers, covering := acquireWorkspace(), newBufferMemory(c.Context)
	defer covering.release()
	handler, err := buffers.getHandler(&c.Request, covering)
	if err != nil {
		return nil, err
	}
	combine, writers := handler.mergeSections, buffers.resetWriters(c.pieceCount, c.isFinal)
	if c.isFinal {
		combine = handler.finalizeSections
	}
	sections, combined, body := make([]wire.Reader, 0, len(readers)), &buffers.scan.section, new(wire.Reader)
	for offset := start; offset < end; offset++ {
		if sections = appendSections(sections[:0], readers, c.FirstIndex+offset); len(sections) == 0 {
			continue
		}
		if err := maybeYield(c.Context, offset, countSectionBytes(sections)); err != nil {
			return nil, err
		}
		*body = *wire.NewReader(c.subrequests[offset].body)
		if combine(combined, body, sections); covering.err != nil {
			return nil, covering.err
		}
		if slices.ContainsFunc(sections, func(section wire.Reader) bool { return section.Finish() != nil }) {
			return nil, fmt.Errorf("section for subrequest %d: %w", c.FirstIndex+offset, wire.ErrMalformed)
		}
		writers[offset%c.pieceCount].putSection(c.FirstIndex+offset, combined.Buffer)
		combined.Buffer = combined.Buffer[:0]
	}
	if slices.ContainsFunc(readers, func(reader reportReader) bool {
		return reader.section == nil && reader.Finish() != nil || reader.section != nil && (end == len(c.subrequests) || reader.index < c.FirstIndex+end)
	}) {
		return nil, fmt.Errorf("report for %d subrequests: %w", len(c.subrequests), wire.ErrMalformed)
	}
	pieces := make([][]byte, c.pieceCount)
	for piece := range pieces {
		pieces[piece] = bytes.Clone(writers[piece].Buffer)
	}
	buffers.release()
	return pieces, nil
}

func (c *combination) joinShares(shares [][][]byte) (pieces [][]byte, err error) {
	if len(shares) == 1 {
		return shares[0], nil
	}
	pieces = make([][]byte, c.pieceCount)
	for piece := 0; piece < len(pieces) && err == nil; piece++ {
		var reports [][]byte
		for _, share := range shares {
			reports = append(reports, share[piece])
		}
		pieces[piece], err = concatenateReports(reports, c.isFinal)
	}
	return pieces, err
}

// concatenateReports joins reports on different subrequests.
func concatenateReports(reports [][]byte, isFinal bool) ([]byte, error) {
	const maxHeaderGrowthBytes = 16 // The first index of a report is stored as a difference from another one.
	all := reportWriter{Writer: wire.Writer{Buffer: make([]byte, 0, countReportBytes(reports)+maxHeaderGrowthBytes*len(reports))}}
	all.reset(isFinal)
	for _, report := range reports {
		reader := newReportReader(report)
		for ; reader.section != nil; reader.advance() {
			all.putSection(reader.index, reader.section)
		}
		if reader.Finish() != nil || reader.isFinal != isFinal {
			return nil, wire.ErrMalformed
		}
	}
	return all.Buffer, nil
}

func countSectionBytes(sections []wire.Reader) (byteCount int) {
	for index := range sections {
		byteCount += sections[index].CountRemainingBytes()
	}
	return byteCount
}

func countReportBytes(reports [][]byte) (byteCount int) {
	for _, report := range reports {
		byteCount += len(report)
	}
	return byteCount
}

// appendSections takes the section for one subrequest from each reader that has it.
func appendSections(sections []wire.Reader, readers []reportReader, subrequestIndex int) []wire.Reader {
	for index := range readers {
		if reader := &readers[index]; reader.section != nil && reader.index == subrequestIndex {
			sections = append(sections, *wire.NewReader(reader.section))
			reader.advance()
		}
	}
	return sections
}
