package topk

import (
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
)

// A report answers a Request for a set of tasks. It is a header followed by a
// bucket list or a key list, and guarantees, for the keys that the request selects:
//
//  1. A listed key or bucket has a weight of at most its excess plus the residual.
//  2. Any other key has a weight of at most the residual.
//
// Reports of disjoint sets of tasks merge by adding residuals and excesses.
// Moving an amount from every excess to the residual preserves both guarantees
// and drops the entries whose excess reaches 0; that is the only way to shorten a report.
type header struct {
	summary  Summary
	residual uint64
	// taskEntryCount sums the lengths of the tasks' own lists.
	taskEntryCount uint64
	// maxDroppedExcess bounds the excess of the buckets that FinalLimit has removed, for which the second guarantee
	// does not hold. Only reports on disjoint hash ranges have one, so they merge by the maximum.
	maxDroppedExcess uint64
	// depth is the number of merges below the report.
	depth uint64
}

func (h *header) add(other header) {
	h.summary.Add(other.summary)
	h.residual = saturating.Add(h.residual, other.residual)
	h.taskEntryCount += other.taskEntryCount
	h.maxDroppedExcess = max(h.maxDroppedExcess, other.maxDroppedExcess)
	h.depth = max(h.depth, other.depth+1)
}

// encodeReport returns the report with this header and an encoded list.
func (h *header) encodeReport(list []byte) []byte {
	writer := wire.Writer{Buffer: make([]byte, 0, len(list)+32)}
	writer.PutUint(h.summary.RecordCount)
	writer.PutUint(h.summary.Weight)
	writer.PutUint(h.summary.NullKeyRecordCount)
	writeTotal(&writer, h.summary.NullKeyTotal)
	writer.PutBool(h.summary.MayHaveNullSums)
	writer.PutUint(h.residual)
	writer.PutUint(h.taskEntryCount)
	writer.PutUint(h.maxDroppedExcess)
	writer.PutUint(h.depth)
	writer.PutBytes(list)
	return writer.Buffer
}

// openReports returns the sum of the reports' headers, and their encoded lists.
func openReports(reports [][]byte) (header, [][]byte, error) {
	var sum header
	lists := make([][]byte, len(reports))
	for index, report := range reports {
		reader := wire.NewReader(report)
		sum.add(header{
			summary: Summary{
				RecordCount:        reader.ReadUint(),
				Weight:             reader.ReadUint(),
				NullKeyRecordCount: reader.ReadUint(),
				NullKeyTotal:       readTotal(reader),
				MayHaveNullSums:    reader.ReadBool(),
			},
			residual:         reader.ReadUint(),
			taskEntryCount:   reader.ReadUint(),
			maxDroppedExcess: reader.ReadUint(),
			depth:            reader.ReadUint(),
		})
		lists[index] = reader.ReadBytes()
		if err := reader.Finish(); err != nil {
			return header{}, nil, err
		}
	}
	return sum, lists, nil
}

// A total is one uvarint if it is NULL or small and not negative.
const (
	nullTotalTag = iota
	wideTotalTag
	smallTotalOffset
)

func writeTotal(writer *wire.Writer, total Total) {
	switch {
	case !total.Valid:
		writer.PutUint(nullTotalTag)
	case total.Sum.High == 0 && total.Sum.Low < 1<<63:
		writer.PutUint(total.Sum.Low + smallTotalOffset)
	default:
		writer.PutUint(wideTotalTag)
		writer.PutInt(total.Sum.High)
		writer.PutInt(int64(total.Sum.Low))
	}
}

func readTotal(reader *wire.Reader) Total {
	switch tag := reader.ReadUint(); tag {
	case nullTotalTag:
		return Total{}
	case wideTotalTag:
		return Total{Sum: value.Int128{High: reader.ReadInt(), Low: uint64(reader.ReadInt())}, Valid: true}
	default:
		return Total{Sum: value.Int128{Low: tag - smallTotalOffset}, Valid: true}
	}
}
