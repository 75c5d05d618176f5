//go:build linux

package driver

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

var (
	costQueryCount   = flag.Int("cost-queries", 0, "number of generated queries in the check of costs; 0 skips it")
	firstCostQuery   = flag.Int("first-cost-query", 0, "index of the first of those queries")
	costSeed         = flag.Uint64("cost-seed", 0, "seed of its data and queries; an odd one has flat keys, and 2 and 3 modulo 4 have few")
	costRecordCount  = flag.Int("cost-records", 500_000, "size of its small table; the large ones have 8 times as many records")
	costQueryTexts   = flag.String("cost-query", "", "queries on the table t, separated by semicolons, that replace the generated ones and have their rounds listed")
	costSkippedNames = flag.String("cost-skip", "^$", "regular expression for the names of the comparisons to omit")
	costQueryTimeout = flag.Duration("cost-timeout", 20*time.Second, "timeout of each run of a query")
)

// costVariant is one way to run a query.
type costVariant struct {
	table *costTable
	// retractionStride is the argument of costTable.listExtents.
	retractionStride snapshot.Sequence
}

// queryCost has the disk bytes of a first run, and the CPU time and the network bytes of a second.
type queryCost struct {
	cpuSeconds, diskBytes, sentBytes float64
	reply                            *Reply
	err                              error
}

func (c queryCost) describeRounds() string {
	if c.err != nil {
		return fmt.Sprintf("%.3g CPU seconds: %v", c.cpuSeconds, c.err)
	}
	var methods []string
	for _, round := range c.reply.Rounds {
		methods = append(methods, round.Method)
	}
	return fmt.Sprintf("%.3g CPU seconds, %.3g disk bytes, %.3g sent bytes, %d rounds: %s",
		c.cpuSeconds, c.diskBytes, c.sentBytes, c.reply.RoundCount, strings.Join(slices.Compact(methods), ", "))
}

// costComparison requires that measured costs at most maxRatio times as much as baseline, and fails only if baseline does.
type costComparison struct {
	name               string
	measured, baseline costVariant
	maxRatio           float64
	hasEqualRows       bool
}

func readCPUSeconds(t *testing.T) float64 {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// measureCost starts new workers with workerMemory each, whose page cache is empty.
func (v costVariant) measureCost(t *testing.T, text string, workerMemory memory.Size) (cost queryCost) {
	isMeasured := t.Run("run", func(t *testing.T) {
		source := v.table.openStore(t, 256<<20, time.Hour)
		t.Cleanup(source.Close)
		cluster := new(testCluster)
		config := Config{Store: source, DayFiles: source, Scratch: source, SizeShift: costSizeShift, Memory: memory.NewBudget(workerMemory)}
		cluster.startWorkers(t, rand.New(rand.NewPCG(1, 0)), config, costWorkerCount, v.table.listExtents(v.retractionStride))
		runQuery := func() {
			ctx, cancel := context.WithTimeout(t.Context(), *costQueryTimeout)
			defer cancel()
			request := cluster.request
			request.Query, request.NoCache = bindQuery(t, text), true
			runtime.GC()
			startSeconds := readCPUSeconds(t)
			cost.reply, cost.err = cluster.services[0].run(ctx, &request)
			cost.cpuSeconds = readCPUSeconds(t) - startSeconds
		}
		if runQuery(); cost.err != nil {
			return
		}
		cost.diskBytes = float64(cost.reply.Total.DiskBytes)
		if runQuery(); cost.err == nil {
			cost.sentBytes = float64(cost.reply.Total.Bytes)
		}
	})
	require.True(t, isMeasured, text)
	return cost
}

// listExcesses describes each ratio above c.maxRatio. A baseline counts as at least the fixed cost of a query.
func (c *costComparison) listExcesses(measured, baseline queryCost) (excesses []string) {
	const minCPUSeconds, minDiskBytes, minSentBytes = 0.015, 2e6, 1e5
	// Other records may have a result that exceeds the memory.
	if baseline.err != nil || errcode.Get(measured.err) == errcode.TooLarge && !c.hasEqualRows {
		return nil
	}
	// The CPU time until a timeout is a lower bound.
	if measured.err != nil && !errors.Is(measured.err, context.DeadlineExceeded) {
		return []string{fmt.Sprintf("fails after %.3g CPU seconds, against an answer in %.3g: %v", measured.cpuSeconds, baseline.cpuSeconds, measured.err)}
	}
	compare := func(unit string, measuredCost, baselineCost, minCost float64) {
		if ratio := measuredCost / max(baselineCost, minCost); ratio > c.maxRatio {
			excesses = append(excesses, fmt.Sprintf("%.1fx the %s (%.3g against %.3g)", ratio, unit, measuredCost, baselineCost))
		}
	}
	compare("CPU seconds", measured.cpuSeconds, baseline.cpuSeconds, minCPUSeconds)
	compare("disk bytes", measured.diskBytes, baseline.diskBytes, minDiskBytes)
	compare("sent bytes", measured.sentBytes, baseline.sentBytes, minSentBytes)
	return excesses
}

func listCostComparisons() []costComparison {
	const scale, maxRatio, maxScaleRatio, sparseStride = 8, 3, 2.5 * 8, 300
	smallCount := snapshot.Sequence(*costRecordCount / costExtentCount / costBatchRows)
	small, smallDays := &costTable{batchCount: smallCount}, &costTable{batchCount: smallCount, hasDayFiles: true}
	large, days := &costTable{batchCount: scale * smallCount}, &costTable{batchCount: scale * smallCount, hasDayFiles: true}
	rebuiltDays := &costTable{batchCount: scale * smallCount, hasDayFiles: true, dayFileStride: 2}
	positiveDays := &costTable{batchCount: scale * smallCount, hasDayFiles: true, sizeOffset: 1}
	return []costComparison{
		{"8n against n records on segments", costVariant{large, 0}, costVariant{small, 0}, maxScaleRatio, false},
		{"8n against n records on day files", costVariant{days, 0}, costVariant{smallDays, 0}, maxScaleRatio, false},
		{"day files against segments", costVariant{days, 0}, costVariant{large, 0}, maxRatio, true},
		{"day files against segments, few retractions", costVariant{days, sparseStride}, costVariant{large, sparseStride}, maxRatio, true},
		{"rebuilt day files against segments, many retractions", costVariant{rebuiltDays, 2}, costVariant{large, 2}, maxRatio, true},
		{"many against few retractions", costVariant{large, 2}, costVariant{large, sparseStride}, maxRatio, false},
		{"sizes from 0 against sizes from 1", costVariant{days, 0}, costVariant{positiveDays, 0}, maxRatio, false},
	}
}

// writeCostTables writes each table of comparisons once.
func writeCostTables(t *testing.T, comparisons []costComparison, generator logGenerator) {
	tables := map[*costTable]bool{}
	for _, comparison := range comparisons {
		tables[comparison.measured.table], tables[comparison.baseline.table] = true, true
	}
	for table := range tables {
		table.generator, table.directory = generator, t.TempDir()
	}
	require.True(t, t.Run("write", func(t *testing.T) {
		for table := range tables {
			t.Run("table", func(t *testing.T) {
				t.Parallel()
				table.writeFiles(t, *costSeed)
			})
		}
	}))
}

// drawCostQuery returns a query of one of the generators of this package. It restricts some to one value of a record of the tables.
func drawCostQuery(random *rand.Rand, generator logGenerator) string {
	g := dayQueryGenerator{queryGenerator{random}}
	generators := []func() dayQuery{
		g.drawRanking, g.drawLeaders, g.drawLeaders, g.drawBoundaryRanking, g.drawSelectiveRanking, g.drawSelectiveLeaders, g.drawAggregates, g.drawAggregates,
		g.drawBill, g.drawRankedBill, g.drawPercentiles, g.drawGroupPercentiles,
	}
	text := g.drawQuery()
	if random.IntN(4) > 0 {
		text = generators[random.IntN(len(generators))]().text
	}
	if random.IntN(3) > 0 {
		return text
	}
	generator.Rand = rand.New(rand.NewPCG(*costSeed, 0))
	row := generator.drawRow(0)
	for range random.IntN(1000) {
		row = generator.drawRow(0)
	}
	client := fmt.Sprint("object = ", row[1].Key.Int())
	condition := g.choose(client, client, fmt.Sprintf("url = '%s'", string(row[2].Key)), fmt.Sprint("size = ", row[3].Key.Int()))
	return regexp.MustCompile(` FROM t\b`).ReplaceAllLiteralString(text, " FROM (SELECT * FROM t WHERE "+condition+") t")
}

// sizeConditionPattern finds a condition that selects other records in a table with a sizeOffset.
var sizeConditionPattern = regexp.MustCompile(`size [<>=%*]`)

// TestCostsAreProportionate is a benchmark. It lists each generated query that costs far more on one table than on a similar one.
func TestCostsAreProportionate(t *testing.T) {
	if *costQueryCount == 0 {
		t.Skip("pass -cost-queries to compare CPU times")
	}
	generator := logGenerator{keyCount: []float64{1e7, 1e5}[*costSeed/2%2], isUniform: *costSeed%2 == 1}
	skippedNames := regexp.MustCompile(*costSkippedNames)
	comparisons := slices.DeleteFunc(listCostComparisons(), func(comparison costComparison) bool { return skippedNames.MatchString(comparison.name) })
	writeCostTables(t, comparisons, generator)
	for index := *firstCostQuery; index < *firstCostQuery+*costQueryCount; index++ {
		random := rand.New(rand.NewPCG(*costSeed, uint64(index)))
		text, workerMemory := drawCostQuery(random, generator), []memory.Size{32 << 20, 128 << 20}[random.IntN(2)]
		if texts := strings.Split(*costQueryTexts, ";"); *costQueryTexts != "" {
			text = texts[index%len(texts)]
		}
		costs := map[costVariant]queryCost{}
		for _, comparison := range comparisons {
			if comparison.baseline.table.sizeOffset != 0 && sizeConditionPattern.MatchString(text) {
				continue
			}
			for _, variant := range []costVariant{comparison.baseline, comparison.measured} {
				if _, isMeasured := costs[variant]; !isMeasured {
					costs[variant] = variant.measureCost(t, text, workerMemory)
				}
			}
			measured, baseline := costs[comparison.measured], costs[comparison.baseline]
			if *costQueryTexts != "" {
				fmt.Printf("query %d, %s, %s:\n  %s\n  %s\n", index, workerMemory.Describe(), comparison.name, measured.describeRounds(), baseline.describeRounds())
			}
			if excesses := comparison.listExcesses(measured, baseline); len(excesses) > 0 {
				t.Fail()
				fmt.Printf("query %d, %s, %s: %s: %s\n", index, workerMemory.Describe(), comparison.name, strings.Join(excesses, ", "), text)
			}
			// The sums of doubles in these tables are exact.
			if comparison.hasEqualRows && measured.err == nil && baseline.err == nil {
				assert.Equal(t, baseline.reply.Rows, measured.reply.Rows, "%s: %s", comparison.name, text)
			}
		}
	}
}
