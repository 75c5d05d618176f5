package collective

import (
	"github.com/zeebo/xxh3"
)

// coverage names what a partial result covers. Coverages of disjoint results add
// up, so a result that is missing, repeated or from another request changes the sum.
type coverage struct {
	recordCount uint64
	// digest sums a hash of each batch range. In a result it is multiplied by a hash of the operation.
	digest uint32
}

func (c *coverage) add(other coverage) {
	c.recordCount += other.recordCount
	c.digest += other.digest
}

// applyOperation returns the coverage that the result of operation on the ranges of c must have.
// A product keeps coverages additive, and spares each round a pass over the ranges. An odd factor loses no bits.
func (c coverage) applyOperation(operation []byte) coverage {
	c.digest *= uint32(xxh3.Hash(operation)) | 1
	return c
}
