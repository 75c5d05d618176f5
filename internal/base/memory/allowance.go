package memory

import "context"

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
}

// NewAllowance returns an empty Allowance.
func NewAllowance(ctx context.Context) *Allowance {
	return &Allowance{ctx: ctx, reservation: GetReservation(ctx)}
}

// Cover makes the allowance at least totalBytes, or fails as Reservation.Grow does. It is cheap enough to call per element.
func (a *Allowance) Cover(totalBytes int64) error {
	if a == nil || totalBytes <= a.coveredBytes {
		return nil
	}
	growthBytes := max(totalBytes-a.coveredBytes, a.coveredBytes/allowanceStepDivisor)
	if err := a.reservation.Grow(a.ctx, growthBytes); err != nil {
		return err
	}
	a.coveredBytes += growthBytes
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
