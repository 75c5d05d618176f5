package collective

import (
	"github.com/shardstat/shardstat/internal/base/keyhash"
)

// coverage names what a partial result covers. Coverages of disjoint results add
// up, so a result that is missing, repeated or from another request changes the sum.
type coverage struct {
	recordCount uint64
	// digest sums a hash of each batch range with the operation.
	digest uint32
}

func (c *coverage) add(other coverage) {
	c.recordCount += other.recordCount
	c.digest += other.digest
}

// getCoverage returns the coverage that the catalog expects of tasks.
func getCoverage(tasks []task, operationDigest uint64) coverage {
	var sum coverage
	for _, task := range tasks {
		for _, part := range task.parts {
			sum.recordCount += part.RecordCount
			extentDigest := keyhash.Mix(int64(operationDigest + uint64(part.Extent)))
			for _, span := range part.Spans {
				sum.digest += uint32(keyhash.Mix(int64(extentDigest + uint64(span.Start)<<32 + uint64(span.End))))
			}
		}
	}
	return sum
}
