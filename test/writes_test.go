package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func checkIdenticalBatches(t *testing.T, cluster *testCluster) {
	for _, secondWorker := range []int{0, 1} {
		table := cluster.createTable(t, "bigint")
		require.False(t, table.writeValues(0, "a", "2").Duplicate)
		require.False(t, table.writeValues(secondWorker, "b", "2").Duplicate)
		table.writeValues(0, "c", "1")
		table.requireTopK("2 2", "1 1")
	}
	table := cluster.createTable(t, "bigint")
	for sequence := range uint64(3) {
		response, err := table.sendBatch(0, client.BatchRequest{ProducerID: "shipper", ProducerSequence: sequence, Body: formatCSV("2")})
		require.NoError(t, err)
		require.False(t, response.Duplicate)
	}
	table.requireTopK("2 3")
}

func checkBadRecords(t *testing.T, cluster *testCluster) {
	table := cluster.createTable(t, "bigint")
	for _, request := range []client.BatchRequest{
		{Body: formatCSV("1", "bad")},
		{Body: formatCSV("1", "9223372036854775808")},
		{Body: formatCSV(append(listRange(0, 100_000, 1), "bad")...)},
		{Body: []byte("v,tag\n1,1\n2,1,extra\n")},
		{Body: []byte("{\"v\": 1}\n{\"v\": 2"), ContentType: client.ContentTypeNDJSON},
		{Body: []byte(`[{"v": 1}, {"misspelled": 2}]`), ContentType: client.ContentTypeJSON},
	} {
		request.IdempotencyKey = "a"
		for workerIndex := range 2 {
			_, err := table.sendBatch(workerIndex, request)
			require.Equal(t, "invalid_input", client.GetErrorCode(err), "%v", err)
		}
	}
	table.requireCount(0)
	// A refused batch does not use up its key.
	require.False(t, table.writeValues(0, "a", "1").Duplicate)
	table.requireCount(1)
}

func TestRetryAfterLostReplyIsStoredOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	table := cluster.createTable(t, "bigint")
	requests := []client.BatchRequest{
		{IdempotencyKey: "a", Body: formatCSV("1")},
		{IdempotencyKey: "b", Body: formatCSV("2")},
		{ProducerID: "shipper", Body: formatCSV("3")},
	}
	sendAll := func(workerIndex int, expectsDuplicate bool) {
		t.Helper()
		for _, request := range requests {
			response, err := table.sendBatch(workerIndex, request)
			require.NoError(t, err)
			require.Equal(t, expectsDuplicate, response.Duplicate)
		}
		table.requireMode("1")
		table.requireTopK("1 1", "2 1", "3 1")
	}
	sendAll(0, false)
	sendAll(0, true)
	sendAll(1, true)
	clustertest.RestartNodes(t, cluster.Cluster, "w0")
	sendAll(0, true)
	cluster.crashAndReopen(t)
	sendAll(2, true)

	_, err := table.sendBatch(1, client.BatchRequest{IdempotencyKey: "b", Body: formatCSV("4")})
	require.Equal(t, "conflict", client.GetErrorCode(err), "%v", err)
	table.requireCount(3)
}

func TestQuarantinedRecordsArePartOfTheIdentity(t *testing.T) {
	t.Parallel()
	table := startCluster(t, 2).createTable(t, "bigint")
	sendWithBadValue := func(badValue string) (*client.BatchResponse, error) {
		return table.sendBatch(0, client.BatchRequest{IdempotencyKey: "a", Body: formatCSV("1", badValue), Quarantine: true})
	}
	for _, expectsDuplicate := range []bool{false, true} {
		response, err := sendWithBadValue("x")
		require.NoError(t, err)
		require.Equal(t, expectsDuplicate, response.Duplicate)
	}
	_, err := sendWithBadValue("y")
	require.Equal(t, "conflict", client.GetErrorCode(err), "%v", err)
	table.requireCount(1)
}
