package keyed

import (
	"cmp"
	"context"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/aggregate"
)

// report is the result of some tasks for some of the groups of a Request.
type report struct {
	// peakBytes is the most that one node has held of the slice. The driver sizes the next slice by it.
	peakBytes int
	// scannedCount is the number of entries that the tasks have produced, and groupCount that of the groups in outputs.
	scannedCount, groupCount int
	// A report has either the entries of groups, or the outputs of verifiers that have reduced theirs.
	lists   []Entries
	outputs [][]byte
}

func (r *report) encode() []byte {
	const headerBytes = 32
	writer := wire.Writer{Buffer: make([]byte, 0, countEntryBytes(r.lists)+headerBytes*(1+len(r.lists)))}
	writer.PutCount(r.peakBytes)
	writer.PutCount(r.scannedCount)
	writer.PutCount(r.groupCount)
	writer.PutCount(len(r.lists))
	for index := range r.lists {
		r.lists[index].write(&writer)
	}
	writer.PutCount(len(r.outputs))
	for _, output := range r.outputs {
		writer.PutBytes(output)
	}
	return writer.Buffer
}

func countEntries(lists []Entries) (entryCount int) {
	for index := range lists {
		entryCount += lists[index].Count
	}
	return entryCount
}

func countEntryBytes(lists []Entries) (byteCount int) {
	for index := range lists {
		byteCount += len(lists[index].Buffer)
	}
	return byteCount
}

// decodeReports concatenates reports.
func decodeReports(encoded [][]byte) (all report, _ error) {
	for _, each := range encoded {
		reader := wire.NewReader(each)
		all.peakBytes = max(all.peakBytes, int(reader.ReadUint()))
		all.scannedCount, all.groupCount = all.scannedCount+int(reader.ReadUint()), all.groupCount+int(reader.ReadUint())
		for range reader.ReadCount() {
			all.lists = append(all.lists, readEntries(reader))
		}
		for range reader.ReadCount() {
			all.outputs = append(all.outputs, reader.ReadBytes())
		}
		if err := reader.Finish(); err != nil {
			return report{}, err
		}
	}
	all.peakBytes = max(all.peakBytes, countEntryBytes(all.lists))
	return all, nil
}

// Operator produces and merges the reports that answer one Request.
type Operator struct {
	Request
	Table Table
	// Context ends a reduction early, and its memory.Reservation covers the merged groups.
	Context context.Context
}

// Report answers the request for one task, given the entries that each of its
// segments has in the column, and the size of those of the whole slice.
func (o *Operator) Report(lists []Entries, sliceBytes int) ([]byte, error) {
	all := report{peakBytes: sliceBytes, scannedCount: countEntries(lists), lists: lists}
	if o.Slice.HasSeries {
		all.scannedCount = countSeriesGroups(lists)
	}
	pieces, err := o.splitReport(all, 1)
	if err != nil {
		return nil, err
	}
	return pieces[0], nil
}

// Split merges reports into count pieces, each for one verifier.
func (o *Operator) Split(reports [][]byte, count int) ([][]byte, error) {
	if len(reports) == 1 && count == 1 {
		return reports, nil
	}
	all, err := decodeReports(reports)
	if err != nil {
		return nil, err
	}
	return o.splitReport(all, count)
}

func (o *Operator) splitReport(all report, count int) (pieces [][]byte, err error) {
	if (len(all.lists) <= 1 || o.SkipsMerges) && count == 1 {
		return [][]byte{all.encode()}, nil
	}
	var lists []Entries
	findList := func(key aggregate.GroupKey) int { return findPiece(o.Table.HashGroup(key), count) }
	switch {
	case o.SkipsMerges:
		lists, err = distributeEntries(all.lists, count, findList)
	case o.Slice.HasSeries:
		lists, err = o.mergeAndSplitSeries(&all, count, findList)
	default:
		lists, err = o.mergeAndSplit(&all, count, findList)
	}
	for _, entries := range lists {
		all.lists = []Entries{entries}
		pieces = append(pieces, all.encode())
		all.scannedCount = 0 // The first piece has reported it.
	}
	return pieces, err
}

func (o *Operator) mergeAndSplit(all *report, count int, findList func(aggregate.GroupKey) int) ([]Entries, error) {
	allowance := memory.NewAllowance(o.Context)
	defer allowance.Release()
	groups, err := o.mergeLists(all, allowance, 0)
	if err != nil {
		return nil, err
	}
	defer groups.release()
	return groups.splitEntries(count, findList), nil
}

// distributeEntries copies the entries of sources to count lists, without decoding their states.
func distributeEntries(sources []Entries, count int, findList func(aggregate.GroupKey) int) ([]Entries, error) {
	lists := NewEntryLists(count, countEntryBytes(sources))
	for _, source := range sources {
		reader := wire.NewReader(source.Buffer)
		for range source.Count {
			key := reader.ReadBytes()
			lists[findList(key)].addEncoded(key, reader.ReadBytes())
		}
		if err := reader.Finish(); err != nil {
			return nil, err
		}
	}
	return lists, nil
}

// mergeMemoryFactor is the multiple of Exchange.MaxNodeBytes that one merge may take. A short entry takes far more in memory than in a report.
const mergeMemoryFactor = 4

// mergeLists makes allowance cover the groups, and extraBytes more for each. It raises all.peakBytes accordingly.
func (o *Operator) mergeLists(all *report, allowance *memory.Allowance, extraBytes int) (*groupSet, error) {
	lists, entryCount := all.lists, countEntries(all.lists)
	const indexBytes = 40
	byteCount := entryCount * (indexBytes + len(o.Table.Aggregates)*stateBytes + extraBytes)
	all.peakBytes = max(all.peakBytes, byteCount/mergeMemoryFactor)
	if err := allowance.Cover(int64(byteCount)); err != nil {
		return nil, err
	}
	groups := newGroupSet(o.Table.Aggregates, entryCount)
	groups.keys.ReserveBytes(countEntryBytes(lists))
	for _, list := range lists {
		if err := cmp.Or(groups.mergeEntries(list), cpu.Yield(o.Context)); err != nil {
			return nil, err
		}
	}
	return groups, nil
}

// Finalize reduces the pieces that one verifier received, or concatenates the results of several verifiers.
func (o *Operator) Finalize(reports [][]byte) ([]byte, error) {
	all, err := decodeReports(reports)
	if err != nil || len(all.lists) == 0 {
		return all.encode(), err
	}
	if o.Slice.HasSeries {
		return o.finalizeSeries(all)
	}
	allowance := memory.NewAllowance(o.Context)
	defer allowance.Release()
	groups, err := o.mergeLists(&all, allowance, o.Reduction.estimateRowBytes(&o.Table))
	if err != nil {
		return nil, err
	}
	defer groups.release()
	output, err := o.Reduction.reduceGroups(o.Context, &o.Table, groups)
	all.groupCount, all.lists, all.outputs = groups.countGroups(), nil, [][]byte{output}
	return all.encode(), err
}
