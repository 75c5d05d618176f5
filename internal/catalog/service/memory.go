package service

import (
	"context"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
)

// reservingMachine keeps a reservation at the size of its machine. A member cannot refuse a committed
// command, so the reservation may exceed its class. checkMemory refuses commands before they are proposed.
type reservingMachine struct {
	*state.Machine
	reservation *memory.Reservation
	estimator   state.MemoryEstimator
	// schemaBytes is the part of reservation that tables and columns take.
	schemaBytes atomic.Int64
}

func (m *reservingMachine) Restore(store kv.Reader) error {
	err := m.Machine.Restore(store)
	m.estimator = state.MemoryEstimator{}
	m.updateReservation()
	return err
}

func (m *reservingMachine) Apply(store kv.Writer, command []byte) any {
	result := m.Machine.Apply(store, command)
	m.updateReservation()
	return result
}

func (m *reservingMachine) updateReservation() {
	totalBytes, schemaBytes := m.estimator.EstimateBytes(m.Machine)
	m.schemaBytes.Store(schemaBytes)
	if growthBytes := totalBytes - m.reservation.GetBytes(); growthBytes > 0 {
		m.reservation.Charge(growthBytes)
	} else if growthBytes < 0 {
		m.reservation.Shrink(-growthBytes)
	}
}

// checkMemory refuses a new table or column once those alone fill the catalog's class. Every member would otherwise
// run out of memory, and again at each start. Extents do not count, since refusing a table would not stop their growth.
func (s *Service) checkMemory(ctx context.Context, command state.Command) error {
	growthBytes, maxBytes := state.EstimateSchemaGrowth(command), s.reserving.reservation.GetMaxBytes()
	hasRoom := func() bool { return s.reserving.schemaBytes.Load()+growthBytes <= maxBytes }
	if growthBytes == 0 || hasRoom() {
		return nil
	}
	// An earlier attempt may have applied the command, and this one must then get its result.
	isRefused, err := readAfterBarrier(ctx, s, func(kv.Reader) (bool, error) { return s.machine.CanGrowSchema(command) && !hasRoom(), nil })
	if isRefused {
		return errcode.New(errcode.TooLarge, "tables and columns take %s and need %s more, but --memory %s allows %s for them: give the coordinators more, or drop and purge tables",
			memory.Size(s.reserving.schemaBytes.Load()).Describe(), memory.Size(growthBytes).Describe(),
			memory.Size(s.config.Memory.GetTotalBytes()).Describe(), memory.Size(maxBytes).Describe())
	}
	return err
}
