package grouped

import (
	"bytes"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
)

// Operator produces and merges the reports that answer one Request.
type Operator struct {
	Request
	// Context ends a merge early, and lets it yield.
	Context context.Context
	// Parallelism limits the goroutines of one merge.
	Parallelism int
	// MinResiduals is nil, or has for each subrequest a weight up to which ReportParts may leave keys out of a list of bounds.
	MinResiduals []uint64
}

// Report answers the request for a task of recordCount records before any filter. taskSeed decorrelates the tasks' samples.
func (o *Operator) Report(ctx context.Context, source Source, recordCount, taskSeed uint64) ([]byte, error) {
	reports, err := o.ReportParts(ctx, source, taskSeed)
	if err != nil {
		return nil, err
	}
	return o.JoinParts(reports, recordCount)
}

// ReportParts returns a report for each part of source. Several sources of one task need different values of seed.
func (o *Operator) ReportParts(ctx context.Context, source Source, seed uint64) ([][]byte, error) {
	buffers := acquireWorkspace()
	subrequests, err := buffers.decodeSubrequests(o.Subrequests)
	if err != nil {
		return nil, err
	}
	reports, finished := make([][]byte, source.CountParts()), sharedMemory{ctx: ctx}
	defer finished.release()
	if err := finished.addBuffers(buffers.arena); err != nil {
		return nil, err
	}
	err = source.ScanParts(o.IsUndivided || len(o.CommonSubrequest) > 0, func(index int, part Part) (err error) {
		reports[index], err = o.reportPart(ctx, part, subrequests, o.Seed^seed+uint64(index)<<32)
		if err != nil {
			return err
		}
		return finished.addBuffers(reports[index])
	})
	if err != nil {
		return nil, err
	}
	buffers.release()
	return reports, nil
}

// JoinParts returns the report of a task of recordCount records before any filter, from those of all its parts.
func (o *Operator) JoinParts(reports [][]byte, recordCount uint64) (_ []byte, err error) {
	isFinal := recordCount > 0 && recordCount == o.WholeRecordCount
	if len(reports) != 1 || isFinal {
		inputs := sharedMemory{ctx: o.Context}
		defer inputs.release()
		if err := inputs.addBuffers(reports...); err != nil {
			return nil, err
		}
		if reports, err = o.combineReports(reports, 1, isFinal); err != nil {
			return nil, err
		}
	}
	return o.maybeCompress(reports[0]), nil
}

func (o *Operator) reportPart(ctx context.Context, part Part, subrequests []subrequest, seed uint64) ([]byte, error) {
	buffers, covering := acquireWorkspace(), newBufferMemory(ctx)
	defer covering.release()
	handler, err := buffers.getHandler(&o.Request, covering)
	if err != nil {
		return nil, err
	}
	scan := &buffers.scan
	scan.ctx, scan.part, scan.subrequests, scan.seed, scan.report = ctx, part, scan.subrequests[:0], seed, &buffers.resetWriters(1, false)[0]
	for offset := range subrequests {
		if group, found := part.FindGroup(subrequests[offset].group); found {
			added := partSubrequest{index: o.FirstIndex + offset, group: group, body: subrequests[offset].body}
			if o.MinResiduals != nil {
				added.minResidual = o.MinResiduals[offset]
			}
			scan.subrequests = append(scan.subrequests, added)
		}
	}
	if err := handler.reportSections(scan); err != nil {
		return nil, err
	}
	defer buffers.release()
	return bytes.Clone(scan.report.Buffer), nil
}

// Split merges reports into count pieces. Each piece has every count-th subrequest.
func (o *Operator) Split(reports [][]byte, count int) ([][]byte, error) {
	if len(reports) == 1 && count == 1 {
		return reports, nil
	}
	reports, err := o.maybeDecompress(reports)
	if err != nil {
		return nil, err
	}
	pieces, err := o.combineReports(reports, count, false)
	for index := range pieces {
		pieces[index] = o.maybeCompress(pieces[index])
	}
	return pieces, err
}

// Finalize reduces the pieces that one verifier received, or concatenates the results of several verifiers.
func (o *Operator) Finalize(reports [][]byte) ([]byte, error) {
	report, err := o.finalizeReports(reports)
	return o.maybeCompress(report), err
}

// finalizeReports is Finalize with a result that is not compressed.
func (o *Operator) finalizeReports(reports [][]byte) ([]byte, error) {
	reports, err := o.maybeDecompress(reports)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(reports, func(report []byte) bool { return newReportReader(report).isFinal }) {
		return concatenateReports(reports, true)
	}
	if reports, err = o.combineReports(reports, 1, true); err != nil {
		return nil, err
	}
	return reports[0], nil
}

func (o *Operator) maybeCompress(report []byte) []byte {
	switch {
	case o.IsDeflated:
		return wire.CompressEagerly(report)
	case o.IsCompressed:
		return wire.CompressQuickly(report)
	}
	return report
}

// maybeDecompress reserves the memory that the reports gain, because their receiver has reserved only by their compressed size.
func (o *Operator) maybeDecompress(reports [][]byte) (plain [][]byte, err error) {
	if !o.IsCompressed {
		return reports, nil
	}
	const copyCount = 2 // A merge holds its input and its output.
	growthBytes := 0
	for _, report := range reports {
		growthBytes += max(0, wire.GetDecompressedSize(report)-len(report))
	}
	if growthBytes > 0 {
		err = memory.GetReservation(o.Context).Grow(o.Context, copyCount*int64(growthBytes))
	}
	plain = make([][]byte, len(reports))
	for index := 0; index < len(reports) && err == nil; index++ {
		plain[index], err = wire.Decompress(reports[index])
	}
	return plain, err
}
