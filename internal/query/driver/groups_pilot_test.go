package driver

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

const pilotWorkerCount, pilotWorkerRows, pilotGroupCount = pilotStride * minPilotTasks, 2000, 70

func isPilot(round RoundStats) bool { return strings.HasPrefix(round.Method, "grouped pilot") }

func TestAPilotSparesTheOtherTasksARound(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	cluster := newTestCluster(t, random, Config{}, generateBatches(pilotWorkerCount, pilotWorkerRows, func() (ts, object, size int64) {
		return 0, random.Int64N(pilotGroupCount), random.Int64N(1e6)
	}))
	reply := cluster.checkQuery(t, "SELECT object, percentile_disc(0.95) WITHIN GROUP (ORDER BY size) FROM t GROUP BY 1")
	assert.True(t, isPilot(reply.Rounds[1]))
	assert.Equal(t, 3, reply.RoundCount)
}

// Some groups have a range of values per worker, some are on one worker only, and in some one worker has a third of the records.
func TestABiasedPilotCostsOnlyRounds(t *testing.T) {
	t.Parallel()
	random, row := rand.New(rand.NewPCG(2, 0)), int64(-1)
	cluster := newTestCluster(t, random, drawConfig(random), generateBatches(pilotWorkerCount, 2*pilotWorkerRows, func() (ts, object, size int64) {
		row++
		switch worker, group := row/(2*pilotWorkerRows), random.Int64N(pilotGroupCount); {
		case worker%16 == 1:
			return 0, -worker, random.Int64N(100) - 50
		case worker%16 == 2:
			return 0, worker / 16, 1e9
		case group%2 == 0:
			return 0, group, worker*1000 + random.Int64N(1000)
		default:
			return 0, group, random.Int64N(1 + group*group)
		}
	}))
	for _, call := range []string{"percentile_disc(ARRAY[0, 0.5, 0.95]) WITHIN GROUP (ORDER BY size)", "median(nullif(size, 1000000000)::text)"} {
		assert.True(t, slices.ContainsFunc(cluster.checkQuery(t, "SELECT object, "+call+" FROM t GROUP BY 1").Rounds, isPilot), call)
	}
}
