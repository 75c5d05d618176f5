package topk

import (
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
)

// header begins a report, which answers a Request for a set of tasks. A list of buckets or of keys follows it. Together they encode a
// weightbound.List for the keys that the request selects.
type header struct {
	summary  Summary
	residual uint64
	// taskEntryCount sums the lengths of the tasks' own lists.
	taskEntryCount uint64
	// maxDroppedExcess is the exception to the guarantees of a weightbound.List: FinalLimit removes buckets without a deduction, so a key
	// without an entry may exceed the residual by up to this amount. Only reports on disjoint hash ranges have such a value, so merging
	// takes the maximum.
	maxDroppedExcess uint64
	// sharedResidual estimates the part of residual that comes from the tasks that have listed a typical key. It only guides the plan.
	sharedResidual uint64
	// depth is the number of merges below the report.
	depth uint64
}

func (h *header) add(other header) {
	h.summary.Add(other.summary)
	h.residual = saturating.Add(h.residual, other.residual)
	h.taskEntryCount += other.taskEntryCount
	h.maxDroppedExcess = max(h.maxDroppedExcess, other.maxDroppedExcess)
	h.sharedResidual = saturating.Add(h.sharedResidual, other.sharedResidual)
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
	writer.PutUint(h.sharedResidual)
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
			sharedResidual:   reader.ReadUint(),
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

func writeTotal(writer *wire.Writer, total aggregate.Total) {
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

func readTotal(reader *wire.Reader) aggregate.Total {
	switch tag := reader.ReadUint(); tag {
	case nullTotalTag:
		return aggregate.Total{}
	case wideTotalTag:
		return aggregate.Total{Sum: value.Int128{High: reader.ReadInt(), Low: uint64(reader.ReadInt())}, Valid: true}
	default:
		return aggregate.Total{Sum: value.Int128{Low: tag - smallTotalOffset}, Valid: true}
	}
}
