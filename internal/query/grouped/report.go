package grouped

import (
	"cmp"
	"context"
	"encoding/binary"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/wire"
)

// A report is a flag that states whether verifiers have finalized it, followed by sections:
//
//	isFinal | (difference from the previous section's subrequest index | length | section)*
//
// Until then the indexes ascend, and a subrequest whose group has no record in the report's tasks has no section.
type reportWriter struct {
	wire.Writer
	previousIndex int
}

// reset starts a report, in the memory of the previous one.
func (w *reportWriter) reset(isFinal bool) {
	w.Buffer, w.previousIndex = w.Buffer[:0], 0
	w.PutBool(isFinal)
}

func (w *reportWriter) putSection(index int, section []byte) {
	if len(section) > 0 {
		w.Grow(len(section) + 2*binary.MaxVarintLen32)
		w.PutInt(int64(index - w.previousIndex))
		w.PutBytes(section)
		w.previousIndex = index
	}
}

// reportReader is positioned at one section, which is nil after the last.
type reportReader struct {
	wire.Reader
	isFinal bool
	index   int
	section []byte
}

func newReportReader(encoded []byte) reportReader {
	reader := reportReader{Reader: *wire.NewReader(encoded)}
	reader.isFinal = reader.ReadBool()
	reader.advance()
	return reader
}

func (r *reportReader) advance() {
	if r.section = nil; r.HasMore() {
		r.index += int(r.ReadInt())
		r.section = r.ReadBytes()
	}
}

// maybeYield yields after a subrequest whose sections had byteCount bytes. One large group can take milliseconds, and a small one nanoseconds.
func maybeYield(ctx context.Context, subrequestIndex, byteCount int) error {
	const subrequestsPerYield, largeSectionBytes = 16, 512
	if subrequestIndex%subrequestsPerYield != 0 && byteCount < largeSectionBytes {
		return nil
	}
	return cpu.Yield(ctx)
}

// partSubrequest is a subrequest whose group may have records in a part.
type partSubrequest struct {
	// index counts among the subrequests of the round, and group is from Part.FindGroup.
	index, group int
	body         []byte
	// minResidual is from Operator.MinResiduals.
	minResidual uint64
}

// partScan is the work of one request on one part.
type partScan struct {
	ctx         context.Context
	part        Part
	subrequests []partSubrequest
	// seed decorrelates the samples of parts.
	seed    uint64
	report  *reportWriter
	section wire.Writer
	memory  *bufferMemory
}

// coverOutput reports whether the memory allows the section and the report.
func (s *partScan) coverOutput() bool {
	return s.memory.coverOutput(len(s.section.Buffer) + len(s.report.Buffer))
}

// batchCodeCount is the number of codes from which a batch of sections reads the dictionary. Its buffers stay in the first cache level.
const batchCodeCount = 512

// runBatches calls addSection for each subrequest, which returns the number of codes that wait for the dictionary.
// It calls writeSections whenever those are enough, and at the end.
func (s *partScan) runBatches(addSection func(position int) (codeCount int), writeSections func()) error {
	for position := range s.subrequests {
		codeCount := addSection(position)
		if codeCount >= batchCodeCount {
			writeSections()
		}
		if err := cmp.Or(s.memory.err, maybeYield(s.ctx, position, codeCount)); err != nil {
			return err
		}
	}
	writeSections()
	return s.memory.err
}

// finishSection moves s.section to the report.
func (s *partScan) finishSection(subrequestIndex int) {
	if s.coverOutput() {
		s.report.putSection(subrequestIndex, s.section.Buffer)
	}
	s.section.Buffer = s.section.Buffer[:0]
}
