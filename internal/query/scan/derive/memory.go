package derive

import (
	"bytes"
	"context"
	"sync"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

var errScratchExceeded = errcode.New(errcode.TooLarge, "the values of an expression for one batch exceed the worker's memory for queries")

// scratchSpace covers the memory that computing one column takes. It is safe for concurrent use.
type scratchSpace struct {
	reservation *memory.Reservation
	// isExclusive is set under Spiller.lock. Otherwise only spare memory is used.
	isExclusive bool

	mutex                    sync.Mutex
	usedBytes, reservedBytes int64
	// fixedBytes is the part of usedBytes that fewer selected rows would need too.
	fixedBytes int64
}

// reserveFixed reserves memory whose size depends on the segment and not on the selected rows. Halving the rows would not reduce it,
// and the segment may have been merged by a worker with more memory, so it does not count against the limit that makes the caller
// halve its rows.
func (s *scratchSpace) reserveFixed(ctx context.Context, byteCount int) error {
	cpu.Lock(ctx, &s.mutex)
	s.fixedBytes += int64(byteCount)
	s.mutex.Unlock()
	return s.reserve(ctx, byteCount)
}

// reserve adds byteCount bytes, or fails with errScratchExceeded if fewer rows or exclusive access may succeed.
func (s *scratchSpace) reserve(ctx context.Context, byteCount int) error {
	// Spare memory is half of the class. The rest must also hold the tables of the query's operator.
	const exclusiveDivisor, stepBytes = 3, 64 << 10
	cpu.Lock(ctx, &s.mutex)
	defer s.mutex.Unlock()
	s.usedBytes += int64(byteCount)
	switch missingBytes := s.usedBytes - s.reservedBytes; {
	case missingBytes < stepBytes:
		return nil
	case s.isExclusive && s.usedBytes-s.fixedBytes <= (s.reservation.GetMaxBytes()-s.fixedBytes)/exclusiveDivisor:
		if err := s.reservation.Grow(ctx, missingBytes); err != nil {
			return err
		}
	case !s.reservation.MaybeGrow(missingBytes):
		return errScratchExceeded
	}
	s.reservedBytes = s.usedBytes
	return nil
}

func (s *scratchSpace) release() { s.reservation.Shrink(s.reservedBytes) }

// columnStorage holds the derived columns of one slice: in spare memory, and else in scratch files.
type columnStorage struct {
	spiller       *scan.Spiller
	reservation   *memory.Reservation
	reservedBytes int64
	removeFiles   []func()
}

func (s *columnStorage) storeColumn(ctx context.Context, computed *segment.ComputedColumn) (*pagefile.Reader, error) {
	// A quarter leaves spare memory for computing the next columns. A file is not worth it for a few pages.
	const retainedDivisor, minSpilledBytes = 4, 16 << 10
	encode, fileBytes := func(output *pagefile.Writer) error { return computed.WriteFile(ctx, output) }, computed.EstimateFileSize()
	byteCount := int64(fileBytes)
	if computed.Type != value.Text {
		byteCount *= 2 // No cache evicts what LoadNumbers decodes.
	}
	if s.reservation.GetBytes()+byteCount > s.reservation.GetMaxBytes()/retainedDivisor || !s.reservation.MaybeGrow(byteCount) {
		if s.spiller.Store != nil && fileBytes >= minSpilledBytes {
			file, remove, err := s.spiller.Store.WriteScratchFile(encode)
			if err == nil {
				s.removeFiles = append(s.removeFiles, remove)
			}
			return file, err
		}
		if err := s.reservation.TryGrow(byteCount); err != nil {
			return nil, err
		}
	}
	s.reservedBytes += byteCount
	buffer := bytes.NewBuffer(make([]byte, 0, fileBytes))
	output := pagefile.NewWriter(buffer, nil)
	output.SkipBuffering()
	if err := encode(output); err != nil {
		return nil, err
	}
	if err := output.Finish(); err != nil {
		return nil, err
	}
	if excessBytes := int64(buffer.Cap() - fileBytes); excessBytes > 0 {
		if err := s.reservation.TryGrow(excessBytes); err != nil {
			return nil, err
		}
		s.reservedBytes += excessBytes
	}
	return pagefile.OpenBytes(buffer.Bytes(), nil, nil)
}

func (s *columnStorage) release() {
	s.reservation.Shrink(s.reservedBytes)
	for _, remove := range s.removeFiles {
		remove()
	}
	s.reservedBytes, s.removeFiles = 0, nil
}
