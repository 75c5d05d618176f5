package memory

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// allowanceStepDivisor makes an Allowance grow by at least an eighth, so that a growing list rarely takes the pool's mutex.
const allowanceStepDivisor = 8

// Allowance covers one growing structure, such as a list of keys, with the Reservation of a context.
// It is not safe for concurrent use. A nil *Allowance grants everything.
type Allowance struct {
	ctx          context.Context
	reservation  *Reservation
	coveredBytes int64
	// addedBytes is the sum of the arguments of Add.
	addedBytes int64
	// isSpareOnly is set by NewSpareAllowance.
	isSpareOnly bool
}

// ErrNoSpareMemory is the error of an Allowance from NewSpareAllowance.
var ErrNoSpareMemory = errcode.New(errcode.Overloaded, "the node has too little spare memory")

// NewAllowance returns an empty Allowance.
func NewAllowance(ctx context.Context) *Allowance {
	return &Allowance{ctx: ctx, reservation: GetReservation(ctx)}
}

// NewSpareAllowance returns an empty Allowance for work that has a fallback. It never waits, and
// fails with ErrNoSpareMemory if Reservation.MaybeGrow refuses.
func NewSpareAllowance(ctx context.Context) *Allowance {
	allowance := NewAllowance(ctx)
	allowance.isSpareOnly = true
	return allowance
}

// Cover makes the allowance at least totalBytes, or fails as Reservation.Grow does. It is cheap enough to call per element.
func (a *Allowance) Cover(totalBytes int64) error {
	if a == nil || totalBytes <= a.coveredBytes {
		return nil
	}
	growthBytes := max(totalBytes-a.coveredBytes, a.coveredBytes/allowanceStepDivisor)
	if err := a.growReservation(growthBytes); err != nil {
		return err
	}
	a.coveredBytes += growthBytes
	return nil
}

func (a *Allowance) growReservation(byteCount int64) error {
	if !a.isSpareOnly {
		return a.reservation.Grow(a.ctx, byteCount)
	}
	if !a.reservation.MaybeGrow(byteCount) {
		return ErrNoSpareMemory
	}
	return nil
}

// Release returns the allowance before its reservation is released.
func (a *Allowance) Release() {
	if a.coveredBytes > 0 {
		a.reservation.Shrink(a.coveredBytes)
	}
	a.coveredBytes, a.addedBytes = 0, 0
}

// GetBytes returns the size of the allowance.
func (a *Allowance) GetBytes() int64 { return a.coveredBytes }
