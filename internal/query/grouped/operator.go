package grouped

import (
	"context"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
)

// sectionHandler implements one Kind. It is not safe for concurrent use.
type sectionHandler interface {
	// reportSections writes a section for each probe whose group has a record in the part.
	reportSections(scan *partScan) error
	// mergeSections and finalizeSections append one section to output, and fail a reader that is malformed.
	mergeSections(output *wire.Writer, body *wire.Reader, sections []wire.Reader)
	finalizeSections(output *wire.Writer, body *wire.Reader, sections []wire.Reader)
}

// Operator produces and merges the reports that answer one Request.
type Operator struct {
	Request
	// Context ends a merge early, and lets it yield.
	Context context.Context
}

func (o *Operator) newHandler() (sectionHandler, error) {
	switch o.Kind {
	case kindNumberBracket:
		return &bracketHandler[int64]{codec: new(numberCodec), Request: &o.Request}, nil
	case kindTextBracket:
		return &bracketHandler[string]{codec: new(textCodec), Request: &o.Request}, nil
	case kindBound:
		return &boundHandler{Request: &o.Request}, nil
	case kindVerify:
		return &verifyHandler{Request: &o.Request}, nil
	}
	return nil, fmt.Errorf("grouped request has unknown kind %d", o.Kind)
}

// Report answers the request for one task. taskSeed decorrelates the tasks' samples.
func (o *Operator) Report(ctx context.Context, source Source, taskSeed uint64) ([]byte, error) {
	probes, err := decodeProbes(o.Probes)
	if err != nil {
		return nil, err
	}
	reports := make([][]byte, source.CountParts())
	err = source.ScanParts(o.IsUndivided, func(index int, part Part) (err error) {
		reports[index], err = o.reportPart(ctx, part, probes, o.Seed^taskSeed+uint64(index)<<32)
		return err
	})
	if err != nil {
		return nil, err
	}
	return o.Merge(reports)
}

func (o *Operator) reportPart(ctx context.Context, part Part, probes []probe, seed uint64) ([]byte, error) {
	handler, err := o.newHandler()
	if err != nil {
		return nil, err
	}
	scan := &partScan{ctx: ctx, part: part, probes: make([]partProbe, 0, len(probes)), seed: seed}
	for offset := range probes {
		if group, found := part.FindGroup(probes[offset].group); found {
			scan.probes = append(scan.probes, partProbe{o.FirstIndex + offset, group, probes[offset].body})
		}
	}
	scan.report = newReportWriter(false, len(scan.probes)*sectionBytes)
	err = handler.reportSections(scan)
	return scan.report.Buffer, err
}

// Merge combines the reports of disjoint sets of tasks.
func (o *Operator) Merge(reports [][]byte) ([]byte, error) {
	pieces, err := o.Split(reports, 1)
	if err != nil {
		return nil, err
	}
	return pieces[0], nil
}

// Split merges reports into count pieces. Each piece has every count-th probe.
func (o *Operator) Split(reports [][]byte, count int) ([][]byte, error) {
	if len(reports) == 1 && count == 1 {
		return reports, nil
	}
	return o.combineReports(reports, count, false)
}

// Finalize reduces the pieces that one verifier received, or concatenates the results of several verifiers.
func (o *Operator) Finalize(reports [][]byte) ([]byte, error) {
	if !slices.ContainsFunc(reports, func(report []byte) bool { return newReportReader(report).isFinal }) {
		pieces, err := o.combineReports(reports, 1, true)
		if err != nil {
			return nil, err
		}
		return pieces[0], nil
	}
	all := newReportWriter(true, countReportBytes(reports))
	for _, report := range reports {
		reader := newReportReader(report)
		for ; reader.section != nil; reader.advance() {
			all.putSection(reader.index, reader.section)
		}
		if reader.Finish() != nil || !reader.isFinal {
			return nil, wire.ErrMalformed
		}
	}
	return all.Buffer, nil
}

func (o *Operator) combineReports(reports [][]byte, pieceCount int, isFinal bool) ([][]byte, error) {
	probes, err := decodeProbes(o.Probes)
	if err != nil {
		return nil, err
	}
	handler, err := o.newHandler()
	if err != nil {
		return nil, err
	}
	combine, readers, writers := handler.mergeSections, make([]reportReader, len(reports)), make([]*reportWriter, pieceCount)
	expectedBytes := countReportBytes(reports)
	if isFinal {
		combine, expectedBytes = handler.finalizeSections, len(probes)*sectionBytes
	} else if o.Kind == kindBound || o.Kind == kindVerify { // Equal keys merge, whereas samples are concatenated.
		expectedBytes /= max(len(reports), 1)
	}
	for index, report := range reports {
		readers[index] = newReportReader(report)
	}
	for piece := range writers {
		writers[piece] = newReportWriter(isFinal, expectedBytes/pieceCount)
	}
	var sections []wire.Reader
	combined, body := new(wire.Writer), new(wire.Reader)
	for offset := range probes {
		if sections = appendSections(sections[:0], readers, o.FirstIndex+offset); len(sections) == 0 {
			continue
		}
		if err := maybeYield(o.Context, offset, countSectionBytes(sections)); err != nil {
			return nil, err
		}
		combined.Buffer, *body = combined.Buffer[:0], *wire.NewReader(probes[offset].body)
		combine(combined, body, sections)
		if slices.ContainsFunc(sections, func(section wire.Reader) bool { return section.Finish() != nil }) {
			return nil, fmt.Errorf("section for probe %d: %w", o.FirstIndex+offset, wire.ErrMalformed)
		}
		writers[offset%pieceCount].putSection(o.FirstIndex+offset, combined.Buffer)
	}
	if slices.ContainsFunc(readers, func(reader reportReader) bool { return reader.section != nil || reader.Finish() != nil }) {
		return nil, fmt.Errorf("report for %d probes: %w", len(probes), wire.ErrMalformed)
	}
	pieces := make([][]byte, pieceCount)
	for piece, writer := range writers {
		pieces[piece] = writer.Buffer
	}
	return pieces, nil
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

// appendSections takes the section for one probe from each reader that has it.
func appendSections(sections []wire.Reader, readers []reportReader, probeIndex int) []wire.Reader {
	for index := range readers {
		if reader := &readers[index]; reader.section != nil && reader.index == probeIndex {
			sections = append(sections, *wire.NewReader(reader.section))
			reader.advance()
		}
	}
	return sections
}
