package bench

import (
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/workload"
	"github.com/shardstat/shardstat/internal/tools/workload/reference"
)

func TestRecordedAnswersAreClassified(t *testing.T) {
	dataset, _ := newTestHistory(t)
	newCount := func(firstShardRows int, rows ...[]string) *execution {
		task := reference.Task{Query: workload.NewScalarQuery(workload.RecordCount), RowCounts: []int{firstShardRows, 1, 1, 1, 1}, Answer: rows}
		return &execution{answer: &recordedAnswer{Task: task, SQL: "count", Snapshot: "7"}}
	}
	recorded := &SetReport{}
	recorded.addOutcomes([]*execution{
		newCount(1, []string{"5"}),
		newCount(2, []string{"6"}),
		newCount(2, []string{"5"}),
		newCount(1, []string{reference.Null}),
		newCount(1),
		{answer: &recordedAnswer{SQL: "count", Snapshot: "8", SnapshotViolation: "batch missing"}},
		{answer: &recordedAnswer{SQL: "count", Snapshot: "9", ReplayError: "timeout"}},
		{sql: "count", err: errors.New("timeout")},
	})
	path := filepath.Join(t.TempDir(), "recording.json")
	s := &session{config: &Config{RecordingPath: path}, report: Report{Spec: dataset.Spec, Sets: []*SetReport{recorded}}}
	require.NoError(t, s.saveRecording())
	report, err := ReadRecording(path)
	require.NoError(t, err)
	require.NoError(t, CheckReports(t.Context(), CheckConfig{}, []*Report{report}, io.Discard))
	set := report.Sets[0]
	require.Equal(t, 2, set.CorrectCount)
	require.Equal(t, []string{
		`count (snapshot 7): row 0, ["5"]: the count is 5, expected 6`,
		`count (snapshot 7): row 0, ["NULL"]: the count is NULL, expected 5`,
		"count (snapshot 7): the result has 0 rows, expected 1",
		"count (snapshot 8): batch missing",
	}, set.WrongAnswers)
	require.ErrorContains(t, report.GetFailure(), "4 wrong answers and 2 errors")
}

func TestSummarizeSamples(t *testing.T) {
	samples := make([]float64, 200)
	for index := range samples {
		samples[index] = float64(200 - index)
	}
	summary := summarizeSamples(samples, func(sample float64) float64 { return sample })
	require.Equal(t, Distribution{Mean: 100.5, P50: 100, P90: 180, P99: 198, Max: 200}, summary)
}

func TestQuerySetNames(t *testing.T) {
	dataset, _ := newTestHistory(t)
	for name, expectedSQL := range map[string]string{
		"top-5:customer": "SELECT object_id, count(*) FROM requests WHERE customer = 'c009.example.com' GROUP BY object_id ORDER BY count(*) DESC, object_id LIMIT 5",
		"p99.9":          "SELECT percentile_disc(0.999) WITHIN GROUP (ORDER BY response_bytes) FROM requests",
		"sum:1d":         "SELECT sum(response_bytes) FROM requests WHERE ts >= '2026-01-01T00:00:00Z' AND ts < '2026-01-02T00:00:00Z'",
	} {
		sets, err := newQuerySets(dataset, &QueryConfig{Sets: []string{name}, Count: 1})
		require.NoError(t, err)
		require.Equal(t, expectedSQL, dataset.FormatSQL(sets[0].timed[0]))
	}
	for _, name := range []string{"top-0", "p101", "mean", "mode:2d", "mode:1", "mode:"} {
		_, err := newQuerySets(dataset, &QueryConfig{Sets: []string{name}, Count: 1})
		require.ErrorContains(t, err, name)
	}
}

func TestAnswerCacheSkipsOnlyTheSameCorrectAnswer(t *testing.T) {
	dataset, _ := newTestHistory(t)
	config := CheckConfig{CachePath: filepath.Join(t.TempDir(), answerCacheFile)}
	for _, step := range []struct {
		name                 string
		seed                 uint64
		firstShardRows       int
		count                string
		isCorrect, isCounted bool
	}{
		{"new answer", 1, 1, "5", true, true},
		{"repeated answer", 1, 1, "5", true, false},
		{"other answer", 1, 1, "6", false, true},
		{"repeated wrong answer", 1, 1, "6", false, true},
		{"other snapshot", 1, 2, "5", false, true},
		{"other dataset", 2, 1, "5", true, true},
	} {
		task := reference.Task{Query: workload.NewScalarQuery(workload.RecordCount), RowCounts: []int{step.firstShardRows, 1, 1, 1, 1}, Answer: [][]string{{step.count}}}
		report := &Report{Spec: dataset.Spec, Sets: []*SetReport{{answers: []*recordedAnswer{{Task: task, SQL: "count"}}}}}
		report.Spec.Seed = step.seed
		var progress strings.Builder
		require.NoError(t, CheckReports(t.Context(), config, []*Report{report}, &progress))
		require.Equal(t, step.isCorrect, report.GetFailure() == nil, step.name)
		require.Equal(t, step.isCounted, strings.Contains(progress.String(), "counting"), step.name)
	}
}

func TestClassesCountFailuresApart(t *testing.T) {
	classes := summarizeClasses([]QueryReport{
		{Class: "mode", LatencyMS: 1}, {Class: "mode", LatencyMS: 3}, {Class: "mode", LatencyMS: 900, Error: "timeout"}, {Class: "sum", LatencyMS: 5},
	})
	require.Equal(t, []ClassReport{
		{Attribute: "class", Name: "mode", AnswerCount: 2, FailedCount: 1, LatencyMS: Distribution{Mean: 2, P50: 1, P90: 3, P99: 3, Max: 3}},
		{Attribute: "class", Name: "sum", AnswerCount: 1, LatencyMS: Distribution{Mean: 5, P50: 5, P90: 5, P99: 5, Max: 5}},
	}, classes)
}
