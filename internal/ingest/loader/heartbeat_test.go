package loader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

func (r *scriptRunner) listHeartbeatTimes() map[string]time.Time {
	report, err := r.cluster.GetSourceReport(r.t.Context(), r.table)
	require.NoError(r.t, err)
	timeByPath := map[string]time.Time{}
	for _, follower := range report.Followers {
		timeByPath[follower.Name] = follower.HeartbeatTime
	}
	return timeByPath
}

func TestOnlyAFollowerThatFinishesPollsRenewsItsHeartbeat(t *testing.T) {
	t.Parallel()
	runner := &scriptRunner{fixture: newFixture(t, startCluster(t))}
	runner.runLines("write stopped.log", "write idle.log 0..10", "write failing.log 10..20", "follow stopped.log idle.log failing.log", "stop stopped.log",
		`append failing.log "garbage\n"`, "poll ! line 11")
	before := runner.listHeartbeatTimes()
	require.Len(t, before, 3)
	runner.runLines("follow failing.log ! line 11", "poll 6")
	for path, heartbeatTime := range runner.listHeartbeatTimes() {
		require.Equal(t, path == runner.getPath("idle.log"), heartbeatTime.After(before[path]), path)
	}
}

func TestFollowerWithoutALiveFileDoesNotRenewItsHeartbeat(t *testing.T) {
	t.Parallel()
	runner := &scriptRunner{fixture: newFixture(t, startCluster(t))}
	runner.runLines("write access.log 0..10", "follow access.log", "rm access.log")
	before := runner.listHeartbeatTimes()
	runner.runLine("poll 6")
	require.Equal(t, before, runner.listHeartbeatTimes())
	runner.runLines("write access.log", "poll")
	require.NotEqual(t, before, runner.listHeartbeatTimes())
}

// The first batches of both commands have the same input, so the catalog must not take the later one for a retry.
func TestConcurrentCommandsDoNotMixTheirOptionsInOneLoad(t *testing.T) {
	t.Parallel()
	runner := &scriptRunner{fixture: newFixture(t, startCluster(t))}
	runner.runLines("sql CREATE TABLE TABLE_NAME (customer text, response_bytes bigint, status bigint)", "write a.csv header 0..100:bill")
	runner.beforeBatch.Store(new(func() {
		runner.beforeBatch.Store(nil)
		runner.runLine("load --set=status=1 --chunk=500 --kill-after=1 a.csv ! canceled")
	}))
	runner.runLine("load --set=status=2 --chunk=500 a.csv ! other --set values")
	require.Equal(t, []string{client.LoadIncomplete}, runner.listOpenStates())
	require.NotContains(t, runner.listNumbers(runner.table, "status"), 2)
}
