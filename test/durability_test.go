package test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestAcknowledgedBatchesSurviveKillingEveryProcess(t *testing.T) {
	t.Parallel()
	const workerCount, batchRows, batchesBeforeCrash = 4, 10, 40
	cluster := startCluster(t, workerCount)
	table := cluster.createTable(t, "bigint")
	// Batch i of a worker holds batchRows copies of a value that no other batch has.
	newRequest := func(workerIndex, index int) client.BatchRequest {
		number := index*workerCount + workerIndex
		return client.BatchRequest{
			Table: table.name, ContentType: client.ContentTypeCSV, IdempotencyKey: fmt.Sprint(number), Body: formatCSV(listRange(number, number+1, batchRows)...),
		}
	}

	acknowledgedCounts := make([]int, workerCount)
	for range 2 {
		ctx, cancel := context.WithCancel(t.Context())
		acknowledgements := make(chan struct{}, batchesBeforeCrash)
		var writers sync.WaitGroup
		for workerIndex, worker := range cluster.ListWorkers() {
			workerClient := clustertest.NewClient(t, client.Config{}, worker)
			writers.Go(func() {
				for {
					if _, err := workerClient.WriteBatch(ctx, newRequest(workerIndex, acknowledgedCounts[workerIndex])); err != nil {
						return
					}
					acknowledgedCounts[workerIndex]++
					select {
					case acknowledgements <- struct{}{}:
					default:
					}
				}
			})
		}
		go func() {
			writers.Wait()
			close(acknowledgements)
		}()
		for range batchesBeforeCrash {
			_, isOpen := <-acknowledgements
			require.True(t, isOpen, "every writer failed before the crash")
		}
		cluster.Kill()
		cancel()
		writers.Wait()
		cluster.crashAndReopen(t)

		// Only the batch that was in flight is sent again, and through another worker.
		for workerIndex := range workerCount {
			_, err := table.sendBatch((workerIndex+1)%workerCount, newRequest(workerIndex, acknowledgedCounts[workerIndex]))
			require.NoError(t, err)
			acknowledgedCounts[workerIndex]++
		}
		var expected []string
		for number := range workerCount * slices.Max(acknowledgedCounts) {
			if number/workerCount < acknowledgedCounts[number%workerCount] {
				expected = append(expected, fmt.Sprint(number, batchRows))
			}
		}
		table.requireRows(client.QueryRequest{SQL: "SELECT v, count(*) FROM $table GROUP BY v ORDER BY v"}, expected...)
	}
}

func TestSnapshotsReplayTheSameAnswers(t *testing.T) {
	t.Parallel()
	const sql = "SELECT mode(v), median(v), count(*), sum(v) FROM $table"
	cluster := startCluster(t, 3)
	table := cluster.createTable(t, "bigint")
	// Step n adds n copies of n, which changes the mode.
	var expectedRows, snapshots, values []string
	for step, sum := 1, 0; step <= 12; step++ {
		values, sum = append(values, listRange(step, step+1, step)...), sum+step*step
		table.writeValues(step%3, fmt.Sprint(step), values[len(values)-step:]...)
		expectedRows = append(expectedRows, fmt.Sprintf("%d %s %d %d", step, values[(len(values)-1)/2], len(values), sum))
		snapshots = append(snapshots, table.requireRows(client.QueryRequest{SQL: sql}, expectedRows[step-1]).Snapshot)
	}
	replayAll := func() {
		t.Helper()
		for index, snapshot := range snapshots {
			response := table.requireRows(client.QueryRequest{SQL: sql, Snapshot: snapshot, NoCache: true}, expectedRows[index])
			require.Equal(t, snapshot, response.Snapshot)
		}
	}
	replayAll()
	cluster.KillNode("w1")
	replayAll()
	cluster.crashAndReopen(t)
	table.writeValues(0, "after the crash", "1")
	replayAll()

	latest := table.requireRows(client.QueryRequest{SQL: "SELECT count(*) FROM $table"}, fmt.Sprint(len(values)+1))
	require.NotContains(t, snapshots, latest.Snapshot)
	_, err := table.runQuery(client.QueryRequest{SQL: sql, Snapshot: "999999999"})
	require.Equal(t, "not_found", client.GetErrorCode(err), "%v", err)
}
