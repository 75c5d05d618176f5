package scan

import (
	"bytes"
	"context"
	"sync"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// ScratchStore keeps files for the duration of a query.
type ScratchStore interface {
	WriteScratchFile(encode func(*pagefile.Writer) error) (_ *pagefile.Reader, remove func(), _ error)
}

// Spiller is what the scans of one worker share for the derived columns and keys that exceed its spare memory.
type Spiller struct {
	store ScratchStore
	// lock admits one computation at a time to memory that is not spare. Several could each hold a part of what they need.
	lock    chan struct{}
	windows windowRegistry
}

// NewSpiller returns a Spiller that writes to store. Without a store, a column that exceeds the memory is an error.
func NewSpiller(store ScratchStore) *Spiller {
	return &Spiller{store: store, lock: make(chan struct{}, 1)}
}

func (s *Spiller) runExclusively(ctx context.Context, run func() error) (err error) {
	cpu.Block(ctx, func() {
		select {
		case s.lock <- struct{}{}:
		case <-ctx.Done():
			err = ctx.Err()
		}
	})
	if err != nil {
		return err
	}
	defer func() { <-s.lock }()
	return run()
}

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

// reserveFixed is reserve for memory whose size follows from the segment. A worker with more memory may have merged that, so it
// does not count against the limit that makes the caller halve its rows.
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
	spiller       *Spiller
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
		if s.spiller.store != nil && fileBytes >= minSpilledBytes {
			file, remove, err := s.spiller.store.WriteScratchFile(encode)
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
