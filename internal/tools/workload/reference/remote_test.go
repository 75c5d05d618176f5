package reference

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

func getSmallLimits(workload.Spec) limits { return smallLimits }

func startChecker(t *testing.T, handler http.Handler) (url string) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

// newFailingHandler returns a checker that fails for good at its first message of step.
func newFailingHandler(step string, hasFailed *atomic.Bool) http.Handler {
	handler := newHandler(getSmallLimits)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/"+step) || hasFailed.Load() {
			hasFailed.Store(true)
			panic(http.ErrAbortHandler)
		}
		handler.ServeHTTP(writer, request)
	})
}

func TestRemoteCheckersJudgeProductionAnswersExactlyDespiteFailures(t *testing.T) {
	t.Parallel()
	table := newNaiveTable(t, "cdn", func(*workload.Spec) {})
	var failedAtTallies, failedAtKeys, failedAtProbe atomic.Bool
	count := NewRemoteCounter(table.dataset.Spec, []string{
		startChecker(t, newHandler(getSmallLimits)), startChecker(t, newHandler(getSmallLimits)), startChecker(t, newHandler(getSmallLimits)),
		startChecker(t, newFailingHandler(talliesStep, &failedAtTallies)),
		startChecker(t, newFailingHandler(keysStep, &failedAtKeys)),
		startChecker(t, newFailingHandler("health", &failedAtProbe)),
	}, t.Logf)
	requireExactJudgments(t, table, drawQueries(150, table.dataset.DrawProductionQuery), count)
	require.True(t, failedAtTallies.Load() && failedAtKeys.Load() && failedAtProbe.Load())
}

func TestOtherCheckersProcessTheUnitsOfAStalledChecker(t *testing.T) {
	t.Parallel()
	table := newNaiveTable(t, "cdn", func(*workload.Spec) {})
	// The first run step of the stalled checker starts only when that of the other checker has ended.
	fast, stalled, runEnded := newHandler(getSmallLimits), newHandler(getSmallLimits), make(chan struct{})
	signalRunEnd := sync.OnceFunc(func() { close(runEnded) })
	var log []string
	count := NewRemoteCounter(table.dataset.Spec, []string{
		startChecker(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if fast.ServeHTTP(writer, request); strings.HasSuffix(request.URL.Path, "/"+runStep) {
				signalRunEnd()
			}
		})),
		startChecker(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "/"+runStep) {
				<-runEnded
			}
			stalled.ServeHTTP(writer, request)
		})),
	}, func(format string, arguments ...any) { log = append(log, fmt.Sprintf(format, arguments...)) })
	requireExactJudgments(t, table, drawQueries(20, table.dataset.DrawProductionQuery), count)
	require.Contains(t, strings.Join(log, "\n"), "have processed 0 to ")
}

func TestPassIsRepeatedAfterALostOrRepeatedUnit(t *testing.T) {
	t.Parallel()
	table := newNaiveTable(t, "cdn", func(*workload.Spec) {})
	for name, corruptClaim := range map[string]func(http.Handler, http.ResponseWriter, *http.Request){
		"lost": func(handler http.Handler, writer http.ResponseWriter, request *http.Request) {
			handler.ServeHTTP(httptest.NewRecorder(), request)
			handler.ServeHTTP(writer, request)
		},
		"repeated": func(_ http.Handler, writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			handler := newHandler(getSmallLimits)
			var claimCount atomic.Int64
			url := startChecker(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if strings.HasSuffix(request.URL.Path, "/"+claimStep) && claimCount.Add(1) == 10 {
					corruptClaim(handler, writer, request)
				} else {
					handler.ServeHTTP(writer, request)
				}
			}))
			var log []string
			count := NewRemoteCounter(table.dataset.Spec, []string{url}, func(format string, arguments ...any) { log = append(log, fmt.Sprintf(format, arguments...)) })
			requireExactJudgments(t, table, drawQueries(20, table.dataset.DrawProductionQuery), count)
			require.Contains(t, strings.Join(log, "\n"), "repeating the pass: the processed spans have the checksum")
		})
	}
}

func TestCheckResumesAfterEachPassOfAFullKeyTable(t *testing.T) {
	t.Parallel()
	table := newNaiveTable(t, "uniform", func(spec *workload.Spec) { spec.KeyCount = 1 << 30 })
	query, rowCounts := workload.NewTopKQuery(workload.KeyColumn, 1, workload.RecordCount), table.dataset.ListRowCounts()
	tasks := []Task{{query, rowCounts, table.computeAnswer(query, rowCounts)}}
	for _, row := range table.computeAnswer(workload.NewTopKQuery(workload.KeyColumn, 2, workload.RecordCount), rowCounts)[1:] {
		// Each copy has one rival, in a slice of its own.
		tasks = append(tasks, slices.Repeat([]Task{{query, rowCounts, Answer{row}}}, 20)...)
	}
	tinyTable, errInterrupted := smallLimits, errors.New("interrupted")
	tinyTable.maxSlotCount, tinyTable.denseBlockBits = 1<<15, 20
	directory := t.TempDir()
	for attemptCount := 1; ; attemptCount++ {
		passCount := 0
		differences, err := CheckAnswers(t.Context(), table.dataset, tasks, NewCheckpointCounter(table.dataset.Spec, directory,
			func(ctx context.Context, pass *Pass) (*PassResult, error) {
				if passCount++; passCount > 1 {
					return nil, errInterrupted
				}
				return newLocalCounter(table.dataset, tinyTable)(ctx, pass)
			}))
		if errors.Is(err, errInterrupted) && attemptCount <= sliceCount {
			continue
		}
		require.NoError(t, err)
		require.Greater(t, attemptCount, 3)
		require.NoError(t, differences[0])
		for _, difference := range differences[1:] {
			require.ErrorContains(t, difference, "ranks before")
		}
		return
	}
}
