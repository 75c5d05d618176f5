package bench

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

func newMonthDataset(t *testing.T) *workload.Dataset {
	spec, err := workload.NewSpec("month", 1, 3500)
	require.NoError(t, err)
	dataset, err := workload.NewDataset(spec)
	require.NoError(t, err)
	return dataset
}

func TestDashboardPagesArriveAtTheRateAndTheirWindowsMove(t *testing.T) {
	const rate, queryCount, pageSize = 600, 12_000, 6
	dataset := newMonthDataset(t)
	sets, err := newQuerySets(dataset, &QueryConfig{Sets: []string{dashboardSet}, Count: queryCount, Rate: rate})
	require.NoError(t, err)
	timed, arrivals := sets[0].timed, sets[0].arrivals
	require.InEpsilon(t, queryCount/rate, arrivals[queryCount-1].Seconds(), 0.05)
	startTimes := map[int64]bool{}
	for index, query := range timed {
		firstIndex := index - index%pageSize
		require.Equal(t, arrivals[firstIndex], arrivals[index])
		require.Equal(t, timed[firstIndex].Filter, query.Filter)
		startTimes[query.Filter.StartTime] = true
	}
	require.Greater(t, len(startTimes), queryCount/pageSize*9/10)
}

// The server answers nothing until every query has arrived, which a closed loop would never reach.
func TestOpenLoopDoesNotWaitForAnswersOrRepeatRefusals(t *testing.T) {
	const queryCount = 30
	var requestCount atomic.Int64
	allArrived := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/query" {
			return
		}
		sequence := requestCount.Add(1)
		if sequence == queryCount {
			close(allArrived)
		}
		if <-allArrived; sequence%3 == 0 {
			writer.WriteHeader(http.StatusTooManyRequests)
			_, _ = io.WriteString(writer, `{"error": {"code": "overloaded", "message": "too many queries"}}`)
			return
		}
		_, _ = io.WriteString(writer, `{"rows": []}`)
	}))
	defer server.Close()
	config := NewConfig()
	config.Queries = QueryConfig{Sets: []string{dashboardSet}, Count: queryCount, Rate: 1000}
	s := &session{config: &config, dataset: newMonthDataset(t), cluster: &cluster{}}
	defer s.closeCluster()
	require.NoError(t, s.cluster.connectOpenLoopClients(client.Config{Servers: []string{server.URL}}, ""))
	sets, err := newQuerySets(s.dataset, &config.Queries)
	require.NoError(t, err)
	noFault, _, err := s.prepareFault(t.Context(), workload.Query{})
	require.NoError(t, err)
	executions, report := s.newExecutions(sets[0]), &SetReport{}
	require.NoError(t, s.runTimedPart(t.Context(), report, executions, noFault))
	report.addOutcomes(executions)
	require.EqualValues(t, queryCount, requestCount.Load())
	require.Equal(t, queryCount/3, report.OpenLoop.RefusedCount)
	require.Len(t, report.answers, queryCount-queryCount/3)
	require.Empty(t, report.Errors)
	require.Zero(t, report.OpenLoop.GoodputPerSecond, "every answer came after the schedule's end")
}

func TestOpenLoopLatencyStartsAtTheScheduledTime(t *testing.T) {
	newExecution := func(scheduledSecond, startSecond, endSecond int) *execution {
		return &execution{
			query: workload.NewScalarQuery(workload.RecordCount), answer: &recordedAnswer{},
			scheduledAt: getTestTime(scheduledSecond), start: getTestTime(startSecond), end: getTestTime(endSecond),
		}
	}
	executions := []*execution{newExecution(1, 3, 4), newExecution(2, 3, 9), newExecution(4, 4, 5)}
	var report SetReport
	report.setQueries(newMonthDataset(t), executions, time.Minute)
	require.Equal(t, []float64{3000, 7000}, []float64{report.LatencyMS.P50, report.LatencyMS.Max})
	loop := newOpenLoopReport(executions, getTestTime(0))
	require.Equal(t, []float64{0.75, 0.25, 2000}, []float64{loop.OfferedPerSecond, loop.GoodputPerSecond, loop.SendDelayMS.Max})
}
