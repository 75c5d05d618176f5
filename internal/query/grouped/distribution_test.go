package grouped

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/logbucket"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// histogramTask reports a histogram wherever the protocol allows one, unless it has no grid.
type histogramTask struct {
	grid *logbucket.Grid
	// misplacement is added to each bucket of a histogram, which may be wrong without changing an answer.
	misplacement int64
	// values has the ascending values of each group.
	values [][]int64
}

func (task *histogramTask) describeBracket(question BracketQuestion) *Distribution {
	described, inside := new(Distribution), []NumberCount(nil)
	for _, number := range task.values[question.Group.AppendCells(nil)[0].Key.Int()] {
		switch {
		case question.Contains(number):
			described.Inside, inside = described.Inside+1, appendCount(inside, NumberCount{number, 1})
		case question.HasLow && number < question.Low:
			described.Below++
		case question.HasLow && number == question.Low:
			described.AtLow++
		case number == question.High:
			described.AtHigh++
		}
	}
	if task.grid == nil || question.Stride == 1 || question.HasLow && question.HasHigh && task.grid.GetBucket(question.High)-task.grid.GetBucket(question.Low) < 2 {
		described.Runs = [][]NumberCount{inside}
		return described
	}
	described.Histogram.Grid = *task.grid
	for index := range inside {
		if inside[index].Number = task.grid.GetBucket(inside[index].Number); !question.HasLow && !question.HasHigh {
			inside[index].Number += task.misplacement
		}
	}
	described.Histogram.AddBuckets(inside)
	return described
}

type histogramCluster struct {
	tasks   []histogramTask
	methods []string
}

func (c *histogramCluster) RunRound(ctx context.Context, round *Round) (reports [][]byte, _ error) {
	operator, tasks := &Operator{Request: round.Divide(1)[0], Context: ctx}, c.tasks
	if c.methods = append(c.methods, round.Method); round.IsPilot() {
		tasks = tasks[:len(tasks)/2]
	}
	questions, err := operator.ListBracketQuestions()
	for index := 0; index < len(tasks) && err == nil; index++ {
		var report []byte
		report, err = operator.ReportDistributions(ctx, questions, uint64(index), func(position int) *Distribution { return tasks[index].describeBracket(questions[position]) })
		reports = append(reports, report)
	}
	if err != nil {
		return nil, err
	}
	merged, err := operator.Split(reports[:2], 1)
	return append(merged, reports[2:]...), err
}

func TestPercentilesFromHistogramsEqualThoseOfTheSortedValues(t *testing.T) {
	fine, coarse := &logbucket.Grid{Shift: 2}, &logbucket.Grid{Shift: 4}
	for name, scenario := range map[string]struct {
		tasks      []histogramTask
		pilotShare float64
		// maxRoundCount is 0 if a guess may miss.
		maxRoundCount int
	}{
		"one grid":           {tasks: []histogramTask{{grid: fine}, {grid: fine}, {grid: fine}, {grid: fine}}, maxRoundCount: 2},
		"two grids":          {tasks: []histogramTask{{grid: fine}, {grid: coarse}, {grid: coarse}, {grid: fine}}, maxRoundCount: 2},
		"tasks with samples": {tasks: []histogramTask{{grid: fine}, {}, {grid: coarse}, {}}},
		"wrong histograms":   {tasks: []histogramTask{{grid: fine, misplacement: 40}, {grid: fine, misplacement: -3}, {grid: fine}, {}}},
		"pilot":              {tasks: []histogramTask{{grid: fine}, {}, {grid: fine}, {grid: fine}}, pilotShare: 0.5},
	} {
		t.Run(name, func(t *testing.T) {
			random, cluster := rand.New(rand.NewPCG(1, 2)), &histogramCluster{tasks: scenario.tasks}
			query := PercentileQuery{Sizes: Sizes{TaskCount: len(cluster.tasks), PilotShare: scenario.pilotShare, KeyBytes: 8, MaxGroupBytes: 1e6, MaxRoundBytes: 1e9}}
			for _, permille := range []uint64{0, 500, 950} {
				query.Percentiles = append(query.Percentiles, plan.Aggregate{Function: plan.Percentile, Fraction: plan.Fraction{Numerator: permille, Denominator: 1000}})
			}
			var expected []value.Value
			for group := range minPilotGroups {
				var all []int64
				for index := range cluster.tasks {
					numbers := make([]int64, 400+random.IntN(800))
					for position := range numbers {
						numbers[position] = int64(math.Exp(float64(8+group%20)+2*random.NormFloat64())) * int64(1-2*(group%2))
					}
					slices.Sort(numbers)
					cluster.tasks[index].values, all = append(cluster.tasks[index].values, numbers), append(all, numbers...)
				}
				slices.Sort(all)
				query.Groups = append(query.Groups, Group{Key: aggregate.GroupKey{}.AppendInt(int64(group)), Count: uint64(len(all))})
				for _, percentile := range query.Percentiles {
					expected = append(expected, value.NewInt(all[percentile.GetRank(uint64(len(all)))-1]))
				}
			}
			actual, err := FindPercentiles(t.Context(), cluster, query)
			require.NoError(t, err)
			assert.Equal(t, expected, actual)
			assert.Equal(t, scenario.pilotShare > 0, slices.Contains(cluster.methods, "grouped pilot"))
			if scenario.maxRoundCount > 0 {
				assert.LessOrEqual(t, len(cluster.methods), scenario.maxRoundCount, "methods: %v", cluster.methods)
			}
		})
	}
}
