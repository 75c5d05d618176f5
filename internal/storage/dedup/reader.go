package dedup

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

const codeBytes = 4

// readSlices calls read for each slice of source that has an ID. It fails unless the worker's copy has all the batches.
func (x *Index) readSlices(ctx context.Context, source source, read func(context.Context, segment.Slice, *segment.Column) error) error {
	reservation := x.config.Memory.NewReservation(memory.Query, "the read of record IDs")
	defer reservation.Release()
	return x.config.Cores.NewJob().Run(memory.WithReservation(ctx, reservation), func(ctx context.Context) (err error) {
		lease, err := x.config.Store.Acquire(ctx, []snapshot.BatchRange{source.Range})
		if err != nil {
			return err
		}
		defer lease.Release()
		defer segment.RecoverReadError(&err)
		// The newest slice comes first, because it has the IDs of most retries.
		for _, slice := range slices.Backward(lease.Slices) {
			if column := slice.Segment.GetColumn(source.Column); column.DistinctCount > 0 {
				if err := read(ctx, slice, column); err != nil {
					return err
				}
			}
			if err := cpu.Yield(ctx); err != nil {
				return err
			}
		}
		return nil
	})
}

// visitCodes calls visit with the code of each row of slice that is not NULL in column.
// The dictionary of a partial slice also has the IDs of other batches, which may never have been committed.
func visitCodes(slice segment.Slice, column *segment.Column, visit func(code uint32)) {
	isInSlice := func(batchIndex uint32) bool {
		return slice.StartBatch <= int(batchIndex) && int(batchIndex) < slice.EndBatch
	}
	var batchIndexes, codes []uint32
	for pageIndex := range slice.Segment.CountPages() {
		if batchIndexes = slice.Segment.AppendBatchIndexes(batchIndexes[:0], pageIndex); !slices.ContainsFunc(batchIndexes, isInSlice) {
			continue
		}
		codes = column.Codes.AppendPage(codes[:0], pageIndex)
		for row, code := range codes {
			if isInSlice(batchIndexes[row]) && code != column.GetNullCode() {
				visit(code)
			}
		}
	}
}

func (x *Index) serveHashes(ctx context.Context, source *source) (*[]byte, error) {
	return x.encodeIDs(ctx, *source, hashBytes, func(hashes []byte, id value.Key) []byte {
		return binary.LittleEndian.AppendUint64(hashes, x.hashID(id))
	})
}

// encodeIDs calls appendHash, which appends byteCount bytes, for each ID of source.
func (x *Index) encodeIDs(ctx context.Context, source source, byteCount int64, appendHash func([]byte, value.Key) []byte) (*[]byte, error) {
	var hashes []byte
	err := x.readSlices(ctx, source, func(ctx context.Context, slice segment.Slice, column *segment.Column) error {
		// The hashes exist twice while their buffer grows, and while the reply is encoded.
		if err := memory.GetReservation(ctx).Grow(ctx, int64(slice.CountRecords())*(codeBytes+2*byteCount)); err != nil {
			return err
		}
		codes := make([]uint32, 0, slice.CountRecords())
		visitCodes(slice, column, func(code uint32) { codes = append(codes, code) })
		slices.Sort(codes)
		for _, id := range column.ScanKeys(slices.Compact(codes)) {
			hashes = appendHash(hashes, value.Key(id))
		}
		return nil
	})
	return &hashes, err
}

func (x *Index) serveLookup(ctx context.Context, request *lookupRequest) (*[]uint32, error) {
	var found []uint32
	remaining := make(map[uint32]value.Key, len(request.IDs))
	for index, id := range request.IDs {
		remaining[uint32(index)] = value.Key(id)
	}
	err := x.readSlices(ctx, request.Source, func(_ context.Context, slice segment.Slice, column *segment.Column) error {
		// A request has an ID twice if a bad record precedes a valid one.
		indexesByCode, times := map[uint32][]uint32{}, slice.Segment.GetColumn(request.TimeColumn)
		for index, id := range remaining {
			if request.TimeColumn != 0 && !mayHaveTime(times, request.Times[index]) {
				continue
			}
			if code, isFound := column.FindCode(id); isFound {
				indexesByCode[uint32(code)] = append(indexesByCode[uint32(code)], index)
			}
		}
		confirm := func(code uint32) {
			for _, index := range indexesByCode[code] {
				found = append(found, index)
				delete(remaining, index)
			}
		}
		if slice.IsComplete() {
			for code := range indexesByCode {
				confirm(code)
			}
		} else if len(indexesByCode) > 0 {
			visitCodes(slice, column, confirm)
		}
		return nil
	})
	return &found, err
}

// mayHaveTime is false if no row has recordTime in the column times.
func mayHaveTime(times *segment.Column, recordTime int64) bool {
	if times.DistinctCount == 0 || recordTime == catalog.NullTime {
		return recordTime == catalog.NullTime && (times.DistinctCount == 0 || times.NullCount > 0)
	}
	minTime, maxTime := times.GetNumberBounds()
	return minTime <= recordTime && recordTime <= maxTime
}
