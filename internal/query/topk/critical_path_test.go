package topk

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// wideTreeCluster runs each round through rows of 32 tasks, and adds up what one row costs. Tasks of one region share their source.
type wideTreeCluster struct {
	b       *testing.B
	format  KeyFormat
	regions []*memorySource
	// roundTime is the time in RunRound, and mergeTime that of the mean row's merges.
	roundTime, mergeTime                           time.Duration
	leafBytes, rowBytes, roundCount, verifiedCount int
}

const wideTreeWidth = 32

func (c *wideTreeCluster) RunRound(_ context.Context, round Round) (rows [][]byte, err error) {
	defer func(startTime time.Time) { c.roundTime += time.Since(startTime) }(time.Now())
	operator, leaves := &Operator{Request: round.Request, Format: c.format}, make([][]byte, len(c.regions))
	for region, source := range c.regions {
		leaves[region], err = operator.Report(source)
		require.NoError(c.b, err)
	}
	rows = make([][]byte, wideTreeWidth)
	for row := range rows {
		var reports [][]byte
		for column := range wideTreeWidth {
			reports = append(reports, leaves[(row*wideTreeWidth+column)%len(leaves)])
		}
		startTime := time.Now()
		rows[row], err = operator.Merge(reports)
		c.mergeTime += time.Since(startTime) / wideTreeWidth
		require.NoError(c.b, err)
	}
	c.leafBytes, c.rowBytes, c.roundCount = c.leafBytes+len(leaves[0]), c.rowBytes+len(rows[0]), c.roundCount+1
	if round.Method == "verify" {
		c.verifiedCount += round.CandidateCount
	}
	return rows, nil
}

// newRegionalSources returns the heaviest keys of one task per region. Half of its records have keys that only its region has.
func newRegionalSources(b *testing.B, format KeyFormat, isWeighted bool) (sources []*memorySource) {
	spec, err := workload.NewSpec("cdn", 1, 1)
	require.NoError(b, err)
	dataset, err := workload.NewDataset(spec)
	require.NoError(b, err)
	const rankCount, firstCount, ownerShift = 25_000, 400_000, 47
	for region := range workload.RegionCount {
		var records []record
		for index := range 2 * rankCount {
			rank, objectID := index/2, uint64(index%2*(region+1)*rankCount+index/2)
			object := rand.New(rand.NewPCG(objectID, 1))
			url := dataset.GetColumn(workload.KeyColumn).FormatValue(object.Int64N(5000)<<ownerShift | int64(objectID))
			weight := firstCount * math.Pow(float64(rank+1), -0.9)
			if isWeighted {
				weight *= math.Exp(10 + 2*object.NormFloat64())
			}
			records = append(records, record{Key: value.New(value.Key(url)), Total: aggregate.Total{Sum: value.NewInt128(int64(weight)), Valid: true}})
		}
		source := newMemorySource(records, format)
		source.summary.RecordCount = 5e7
		sources = append(sources, source)
	}
	return sources
}

// BenchmarkCriticalPath reports the computations of a ranking on 1,024 large tasks that follow the tasks' own: one row's merges, and the driver's work.
func BenchmarkCriticalPath(b *testing.B) {
	format := KeyFormat{Hasher: keyhash.Hasher{}, IsText: true}
	for _, isWeighted := range []bool{false, true} {
		regions := newRegionalSources(b, format, isWeighted)
		for _, k := range []int{10, 100, 1000} {
			b.Run(fmt.Sprintf("weighted=%t/k=%d", isWeighted, k), func(b *testing.B) {
				const taskCount = wideTreeWidth * wideTreeWidth
				cluster := &wideTreeCluster{b: b, format: format, regions: regions}
				query := Query{K: k, Format: format, IsWeighted: isWeighted, TaskCount: taskCount, Parallelism: taskCount, RecordCount: taskCount * 1e8, KeyBytes: 80}
				for b.Loop() {
					result, err := Search(b.Context(), cluster, query)
					require.NoError(b, err)
					require.Len(b, result.Groups, k)
				}
				for unit, total := range map[string]float64{
					"row-ms": cluster.mergeTime.Seconds() * 1000, "driver-ms": (b.Elapsed() - cluster.roundTime).Seconds() * 1000,
					"leaf-bytes": float64(cluster.leafBytes), "row-bytes": float64(cluster.rowBytes),
					"rounds": float64(cluster.roundCount), "verified": float64(cluster.verifiedCount),
				} {
					b.ReportMetric(total/float64(b.N), unit)
				}
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}
