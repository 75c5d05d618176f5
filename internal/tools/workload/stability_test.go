package workload

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
)

// Published figures name a workload and a seed, so neither its records nor its queries may change.
func TestWorkloadsAreStable(t *testing.T) {
	for preset, expectedDigest := range map[string]string{"cdn": "209d77ea7f12462d", "wide": "2b89f2e3628fa704"} {
		dataset, random, digest := newTestDataset(t, preset, 1000, 100_000_000), rand.New(rand.NewPCG(1, 0)), sha256.New()
		digest.Write(dataset.AppendCSV(nil, 7, 50_000_000, 50_020_000))
		for range 2000 {
			fmt.Fprintln(digest, dataset.FormatSQL(dataset.DrawProductionQuery(random)))
		}
		for _, query := range dataset.ListGroupedQueries() {
			fmt.Fprintln(digest, dataset.FormatSQL(query.Query))
		}
		assert.Equal(t, expectedDigest, fmt.Sprintf("%.8x", digest.Sum(nil)), preset)
	}
}
