package workload

import "math/bits"

const (
	// driftingObject marks the ID of a popular object whose rank changes. The bits below it are a hash.
	driftingObject = 1 << 37
	// One customer in seasonalCustomerDivisor is active for a season, and then absent for as long.
	seasonalCustomerDivisor, seasonalCustomerRemainder = 5, 3
	seasonLength                                       = 30 * Day
)

// halfLives holds the days after which the rank of a popular object doubles. With 0 it keeps its rank.
var halfLives = [8]int64{0, 0, 0, 0, 1, 2, 4, 8}

// getPopularObjectID returns the object that has rank in region at timestamp. Region 0 is the world.
//
// With Spec.Drifts, the ranks form chains: counted from 1, a chain is an odd number and its doubles. After each half-life
// of a chain, its objects move to the next rank, and a new one enters at the first. The distribution over ranks stays the same.
func (d *Dataset) getPopularObjectID(region, rank uint64, timestamp int64) uint64 {
	if d.Spec.Drifts {
		age := bits.TrailingZeros64(rank + 1)
		chain := drawBits(scramble(d.Spec.Seed+2), region*maxKeyCount+(rank+1)>>age)
		if halfLife := halfLives[chain%uint64(len(halfLives))] * Day; halfLife > 0 {
			birth := (timestamp+int64(chain>>8%uint64(halfLife)))/halfLife - int64(age)
			return driftingObject | drawBits(chain, uint64(birth))%driftingObject
		}
	}
	return popularObject | region*maxKeyCount + rank
}

// isCustomerActive reports whether customer has traffic at timestamp.
func (d *Dataset) isCustomerActive(customer, timestamp int64) bool {
	if !d.Spec.Drifts || customer%seasonalCustomerDivisor != seasonalCustomerRemainder {
		return true
	}
	phase := int64(drawBits(scramble(d.Spec.Seed+3), uint64(customer)) % uint64(2*seasonLength))
	return (timestamp+phase)/seasonLength%2 == 0
}
