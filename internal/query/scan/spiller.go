package scan

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// ScratchStore keeps files for the duration of a query.
type ScratchStore interface {
	WriteScratchFile(encode func(*pagefile.Writer) error) (_ *pagefile.Reader, remove func(), _ error)
}

// Spiller is what the scans of one worker share for the derived columns and keys that exceed its spare memory.
type Spiller struct {
	// Store is nil if the worker has no scratch files.
	Store ScratchStore
	// lock admits one computation at a time to the memory that is not spare. If several were admitted, each could hold a part of the
	// memory that it needs, and none would finish.
	lock chan struct{}
	// Windows lists the top-k scans that hold a large table.
	Windows WindowRegistry
}

// NewSpiller returns a Spiller that writes to store. Without a store, a column that exceeds the memory is an error.
func NewSpiller(store ScratchStore) *Spiller {
	return &Spiller{Store: store, lock: make(chan struct{}, 1)}
}

var errSpeculativeSpill = errcode.New(errcode.Overloaded, "the worker has too little spare memory for a duplicate task")

// RunExclusively calls run once no other such call of the worker is in progress. It returns the error of ctx if that ends first.
// It refuses a speculative job, which would hold the lock for as long as other queries want every core.
func (s *Spiller) RunExclusively(ctx context.Context, run func() error) (err error) {
	if cpu.IsSpeculative(ctx) {
		return errSpeculativeSpill
	}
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
