package driver

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/dayfile/dayfiletest"
)

// A day whose filter is false counts as answered, whatever the column's type. The later rounds then had brackets of texts to read as numbers.
func TestPercentileOfTextsSkipsADayFileThatTheFilterExcludes(t *testing.T) {
	for seed := range uint64(6) {
		random, c := rand.New(rand.NewPCG(seed, 10)), &dayCluster{store: dayStore{}}
		generator := logGenerator{Rand: random, keyCount: 2000}
		extents := []*snapshot.Extent{{ID: 1, Replicas: []snapshot.WorkerID{0}}, {ID: 2, Replicas: []snapshot.WorkerID{0}}}
		earlier, later := generator.drawEvenBatches(), generator.drawEvenBatches()
		for _, each := range later {
			for index := range each.Vectors[0].Numbers {
				each.Vectors[0].Numbers[index] += calendar.Day
			}
			for index := range each.Vectors[5].Numbers {
				each.Vectors[5].Numbers[index] = 999
			}
		}
		c.addExtent(t, random, extents[0], earlier, dayfiletest.GetSmallOptions())
		c.addExtent(t, random, extents[1], later, dayfiletest.GetSmallOptions())
		c.startWorkers(t, random, Config{Store: c.store, DayFiles: c.store, DayObserver: c, SizeShift: 12}, 1, extents)
		for _, column := range []string{"url", "customer"} {
			usage := c.assertQuery(t, "SELECT median("+column+") FROM t WHERE extreme = 999", "")
			assert.Zero(t, usage.answeredRoundCount)
		}
	}
}
