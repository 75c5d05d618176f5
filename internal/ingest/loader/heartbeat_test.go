package loader

import (
	"maps"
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

func TestFollowerRenewsItsHeartbeatOnlyIfItStoresRecordsOrHasNoPendingText(t *testing.T) {
	t.Parallel()
	const unclosedQuote = `"\"truncated\n"`
	nodes := startCluster(t)
	for _, test := range []struct {
		name, file, initialTerms, change string
		isRenewed                        bool
	}{
		{"only a header", "a.csv", "header", "poll", true},
		{"only a byte-order mark", "a.csv", `"\ufeff"`, "poll", true},
		{"only a header in a gzip member", "a.csv.gz", "header", "poll", true},
		{"only a header in UTF-16", "a.csv", `"\xff\xfec\x00u\x00s\x00t\x00o\x00m\x00e\x00r\x00\n\x00"`, "poll", true},
		{"unterminated first record", "a.csv", `header "www"`, "poll", false},
		{"unterminated first record in a gzip member", "a.csv.gz", `header "www"`, "poll", false},
		{"truncated first gzip member", "a.csv.gz", "header", "shorten a.csv.gz 9", false},
		{"new records before a partial line", "a.csv", "header 0..10:bill", `append a.csv 10..20:bill "www"`, true},
		{"unclosed quote", "a.csv", "header 0..10:bill " + unclosedQuote, "append a.csv 10..20:bill", false},
		{"unclosed quote at the start of the follower", "a.csv", "header 0..10:bill " + unclosedQuote + " 10..20:bill", "poll", false},
		{"unclosed quote in the first record", "a.csv", "header " + unclosedQuote, "append a.csv 10..20:bill", false},
		{"truncated gzip member", "a.csv.gz", "header 0..10:bill", "shorten a.csv.gz 9", false},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			runner := &scriptRunner{fixture: newFixture(t, nodes)}
			runner.runLines("sql CREATE TABLE TABLE_NAME (customer text, response_bytes bigint)", "write "+test.file+" "+test.initialTerms, "follow "+test.file)
			before := runner.listHeartbeatTimes()
			runner.runLines("pause", test.change, "poll 6")
			require.Equal(t, test.isRenewed, !maps.Equal(before, runner.listHeartbeatTimes()))
		})
	}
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

func TestRestoredFollowerIsListedUntilItHasStoredTheLostLines(t *testing.T) {
	if testing.Short() {
		t.Skip("each restore starts a cluster")
	}
	t.Parallel()
	runner := &scriptRunner{fixture: newFixture(t, startCluster(t))}
	isListed := func() bool {
		report, err := runner.cluster.GetSourceReport(t.Context(), runner.table)
		require.NoError(t, err)
		require.Len(t, report.Followers, 1)
		return report.Followers[0].IsRestored || len(report.IncompleteLoads) > 0
	}
	runner.runLines("write access.log 0..100", "follow access.log", "backup", "append access.log 100..200", "poll 10")
	require.False(t, isListed())
	runner.runLine("restore")
	require.True(t, isListed())
	for range 2*rollbackCheckPolls + 1 {
		if runner.runLine("poll"); !isListed() {
			runner.runLine("expect 0..200")
			return
		}
	}
	require.Fail(t, "the follower is still listed after two comparisons")
}
